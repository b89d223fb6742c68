//! Parses JSON text by rule F3 without building a tree, which takes up to 90 times the text's size.

use std::{collections::BTreeMap, fmt};

use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, SeqAccess,
    Unexpected, Visitor, value::MapDeserializer,
};
use serde_json::{Error, Value, value::RawValue};

/// Bounds the error messages that quote a string. No valid field is nearly this long.
const MAX_SCALAR_BYTES: usize = 1 << 20;

pub(crate) type Fields<'a> = BTreeMap<String, StrictJson<'a>>;

/// The text of a value that has passed [`crate::duplicate_fields::check_duplicate_fields`].
///
/// Unlike `serde_json`, it never reads a structure from an array.
#[derive(Clone, Copy, serde::Deserialize)]
#[serde(transparent)]
pub(crate) struct StrictJson<'a>(#[serde(borrow)] &'a RawValue);

impl<'a> StrictJson<'a> {
    pub fn get_text(self) -> &'a str {
        self.0.get()
    }

    pub fn is_null(self) -> bool {
        self.get_text() == "null"
    }

    pub fn is_array(self) -> bool {
        self.get_text().starts_with('[')
    }

    /// The result is empty unless the value is an object.
    pub fn list_fields(self) -> Fields<'a> {
        let object = self.get_text().starts_with('{').then_some(self.0);
        object.and_then(|object| Fields::deserialize(object).ok()).unwrap_or_default()
    }

    /// Calls `visit` for each element until it fails. The value must be an array.
    pub fn try_for_each_element<E>(
        self,
        visit: impl FnMut(Self) -> Result<(), E>,
    ) -> Result<(), E> {
        self.0.deserialize_seq(ElementVisitor(visit)).expect("the value is a valid array")
    }
}

struct ElementVisitor<F>(F);

impl<'a, E, F: FnMut(StrictJson<'a>) -> Result<(), E>> Visitor<'a> for ElementVisitor<F> {
    type Value = Result<(), E>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'a>>(mut self, mut access: A) -> Result<Self::Value, A::Error> {
        let mut result = Ok(());
        while let Some(element) = access.next_element()? {
            result = result.and_then(|()| self.0(element));
        }
        Ok(result)
    }
}

impl<'a> Deserializer<'a> for StrictJson<'a> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.get_text().as_bytes() {
            [b'{', ..] => visitor.visit_map(MapDeserializer::new(self.list_fields().into_iter())),
            [b'[', ..] => self.0.deserialize_seq(StrictElements(visitor)),
            text if text.len() > MAX_SCALAR_BYTES => {
                Err(Error::custom(format!("the value exceeds {MAX_SCALAR_BYTES} bytes")))
            }
            _ => Value::deserialize(self.0)?.deserialize_any(visitor),
        }
    }

    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.is_null() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(
        self,
        _name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'a>>(
        self,
        _name: &'static str,
        _fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.is_array() {
            return Err(Error::invalid_type(Unexpected::Other("array"), &"an object"));
        }
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'a>>
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit
        unit_struct seq tuple tuple_struct map identifier
    }

    /// Accepts only a variant without fields, as a string.
    fn deserialize_enum<V: Visitor<'a>>(
        self,
        _name: &'static str,
        _variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(serde::de::value::StringDeserializer::new(
            serde::Deserialize::deserialize(self)?,
        ))
    }

    fn deserialize_ignored_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }
}

impl<'a> IntoDeserializer<'a, Error> for StrictJson<'a> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

/// Wraps a visitor, and then its `SeqAccess`, so that each element is parsed as [`StrictJson`].
struct StrictElements<T>(T);

impl<'a, V: Visitor<'a>> Visitor<'a> for StrictElements<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.expecting(formatter)
    }

    fn visit_seq<A: SeqAccess<'a>>(self, access: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(StrictElements(access))
    }
}

impl<'a, A: SeqAccess<'a>> SeqAccess<'a> for StrictElements<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let element = self.0.next_element::<StrictJson>()?;
        element.map(|element| seed.deserialize(element).map_err(A::Error::custom)).transpose()
    }
}
