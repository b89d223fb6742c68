//! Refuses an object with two different values for one field (rule F3). Some parsers keep the first
//! and some the last, so an exchange could credit another `amount` than the one that was verified.

use std::{
    collections::BTreeMap,
    fmt,
    hash::{BuildHasher, Hash, Hasher, RandomState},
    sync::LazyLock,
};

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// With the parser's 128 levels, this bounds the memory of the check at about 5 MiB.
const MAX_OBJECT_FIELDS: usize = 1024;

/// The key is random, so an input cannot be chosen to collide.
static HASH_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Checks the syntax and fields of each JSON value in `text`, without building it.
pub(crate) fn check_duplicate_fields(text: &str) -> serde_json::Result<()> {
    serde_json::Deserializer::from_str(text)
        .into_iter::<ValueHash>()
        .try_for_each(|hash| hash.map(drop))
}

/// The hash of a JSON value. It does not depend on white space, escapes or the order of fields.
struct ValueHash(u64);

struct HashVisitor;

impl<'de> Deserialize<'de> for ValueHash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(HashVisitor).map(Self)
    }
}

macro_rules! visit_scalars {
    ($($method:ident: $type:ty),*) => {$(
        fn $method<E>(self, scalar: $type) -> Result<u64, E> {
            Ok(HASH_KEY.hash_one((stringify!($type), scalar)))
        }
    )*};
}

impl<'de> Visitor<'de> for HashVisitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_str: &str);

    fn visit_f64<E>(self, number: f64) -> Result<u64, E> {
        Ok(HASH_KEY.hash_one(("f64", number.to_bits())))
    }

    fn visit_unit<E>(self) -> Result<u64, E> {
        Ok(HASH_KEY.hash_one("null"))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut access: A) -> Result<u64, A::Error> {
        let mut hasher = HASH_KEY.build_hasher();
        "array".hash(&mut hasher);
        while let Some(ValueHash(element)) = access.next_element()? {
            element.hash(&mut hasher);
        }
        Ok(hasher.finish())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut access: A) -> Result<u64, A::Error> {
        let mut fields = BTreeMap::new();
        while let Some((name, ValueHash(value))) = access.next_entry::<String, _>()? {
            if *fields.entry(HASH_KEY.hash_one(&name)).or_insert(value) != value {
                let name = format!("{name:.64}");
                return Err(A::Error::custom(format!("field {name:?} has two different values")));
            }
            if fields.len() > MAX_OBJECT_FIELDS {
                return Err(A::Error::custom(format!(
                    "an object exceeds {MAX_OBJECT_FIELDS} fields"
                )));
            }
        }
        Ok(HASH_KEY.hash_one(("object", fields)))
    }
}
