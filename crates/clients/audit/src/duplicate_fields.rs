//! Refuses an object that repeats a field (rule F3). Some parsers keep the first value, some the
//! last, and some ignore letter case, so an exchange could credit another `amount` than the verified one.

use std::{
    collections::BTreeSet,
    fmt,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use crate::object_kind::{PAYMENT_FIELDS, is_reserved_field};

/// With the parser's 128 levels, this bounds the memory of the check at about 5 MiB.
const MAX_OBJECT_FIELDS: usize = 1024;
/// Bounds the memory that the case folding of a name takes.
const MAX_NAME_BYTES: usize = 1024;

/// The key is random, so an input cannot be chosen to collide.
static HASH_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Checks the syntax and fields of each JSON value in `text`, without building it.
/// Returns the number of [`PAYMENT_FIELDS`] that are not null, at any depth.
pub(crate) fn check_duplicate_fields(text: &str) -> serde_json::Result<usize> {
    let values = serde_json::Deserializer::from_str(text).into_iter();
    values.map(|value| value.map(|PaymentFieldCount(count)| count)).sum()
}

struct PaymentFieldCount(usize);

struct FieldVisitor;

impl<'de> Deserialize<'de> for PaymentFieldCount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(FieldVisitor).map(Self)
    }
}

macro_rules! visit_scalars {
    ($($method:ident: $type:ty),*) => {$(
        fn $method<E>(self, _: $type) -> Result<usize, E> {
            Ok(0)
        }
    )*};
}

impl<'de> Visitor<'de> for FieldVisitor {
    type Value = usize;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_unit<E>(self) -> Result<usize, E> {
        Ok(0)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut access: A) -> Result<usize, A::Error> {
        let mut total_count = 0;
        while let Some(PaymentFieldCount(count)) = access.next_element()? {
            total_count += count;
        }
        Ok(total_count)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut access: A) -> Result<usize, A::Error> {
        let (mut name_hashes, mut total_count) = (BTreeSet::new(), 0);
        let refuse = |reason: String| Err(A::Error::custom(reason));
        while let Some((name, value)) = access.next_entry::<String, _>()? {
            if name.len() > MAX_NAME_BYTES {
                return refuse(format!("a field name exceeds {MAX_NAME_BYTES} bytes"));
            }
            let folded_name = name.to_uppercase().to_lowercase();
            if !name_hashes.insert(HASH_KEY.hash_one(&folded_name)) {
                return refuse(format!("field {:?} is repeated", format!("{name:.64}")));
            }
            if name != folded_name && is_reserved_field(&folded_name) {
                return refuse(format!("field {name:?} must be in lower case"));
            }
            if name_hashes.len() > MAX_OBJECT_FIELDS {
                return refuse(format!("an object exceeds {MAX_OBJECT_FIELDS} fields"));
            }
            if let Some(PaymentFieldCount(count)) = value {
                total_count += count + usize::from(PAYMENT_FIELDS.contains(&name.as_str()));
            }
        }
        Ok(total_count)
    }
}
