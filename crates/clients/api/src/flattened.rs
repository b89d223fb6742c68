//! Deserialization of an object that holds the fields of two structures. `#[serde(flatten)]` would
//! buffer its unknown fields, at up to 40 times the size of their text.

use serde::de::{Deserialize, DeserializeOwned, Deserializer, Error};
use serde_json::value::RawValue;

pub(crate) fn deserialize_flattened<
    'de,
    D: Deserializer<'de>,
    A: DeserializeOwned,
    B: DeserializeOwned,
>(
    deserializer: D,
) -> Result<(A, B), D::Error> {
    let object = Box::<RawValue>::deserialize(deserializer)?;
    let first = A::deserialize(&*object).map_err(D::Error::custom)?;
    Ok((first, B::deserialize(&*object).map_err(D::Error::custom)?))
}
