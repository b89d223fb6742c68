//! Refuses JSON that `serde_json` accepts and another reader may understand differently (rule F3).

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};

/// A value in which no object has two different values for one field. Some parsers keep the first
/// and some the last, so an exchange could credit another `amount` than the one that was verified.
pub(crate) struct UnambiguousValue(pub Value);

struct ValueVisitor;

impl<'de> Deserialize<'de> for UnambiguousValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor).map(Self)
    }
}

macro_rules! visit_scalars {
    ($($method:ident: $type:ty),*) => {$(
        fn $method<E>(self, scalar: $type) -> Result<Value, E> {
            Ok(scalar.into())
        }
    )*};
}

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut access: A) -> Result<Value, A::Error> {
        let mut elements = Vec::new();
        while let Some(UnambiguousValue(element)) = access.next_element()? {
            elements.push(element);
        }
        Ok(Value::Array(elements))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut access: A) -> Result<Value, A::Error> {
        let mut fields = Map::new();
        while let Some((name, UnambiguousValue(value))) = access.next_entry::<String, _>()? {
            if fields.get(&name).is_some_and(|earlier| *earlier != value) {
                return Err(A::Error::custom(format!("field {name:?} has two different values")));
            }
            fields.insert(name, value);
        }
        Ok(Value::Object(fields))
    }
}

/// Whether `input` has an array where `canonical`, its parsed and rewritten form, has an object.
/// Derived deserializers read a structure from either.
pub(crate) fn has_positional_fields(input: &Value, canonical: &Value) -> bool {
    match (input, canonical) {
        (Value::Array(_), Value::Object(_)) => true,
        (Value::Array(inputs), Value::Array(elements)) => inputs
            .iter()
            .zip(elements)
            .any(|(input, element)| has_positional_fields(input, element)),
        (_, Value::Object(fields)) => {
            fields.iter().any(|(name, field)| has_positional_fields(&input[name], field))
        }
        _ => false,
    }
}
