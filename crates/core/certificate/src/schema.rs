//! JSON schemas of the types whose JSON form is not derived (rule F3).

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use crate::{Address, Amount, Hash, MAX_SEATS, PublicKey, RawHeader, Signature, SignerSet};

macro_rules! define_schemas {
    ($($name:ident $schema:tt)*) => {$(
        impl JsonSchema for $name {
            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!($schema)
            }
        }
    )*};
}

define_schemas! {
    Hash { "type": "string", "pattern": "^0x[0-9a-fA-F]{64}$" }
    Address { "type": "string", "pattern": "^0x[0-9a-fA-F]{64}$" }
    PublicKey { "type": "string", "pattern": "^0x[0-9a-fA-F]{96}$" }
    Signature { "type": "string", "pattern": "^0x[0-9a-fA-F]{192}$" }
    RawHeader { "type": "string", "pattern": "^0x[0-9a-fA-F]{160}$" }
    Amount { "type": "string", "pattern": "^[0-9]{1,20}$" }
    SignerSet {
        "description": "Indexes into the committee record's `members`.",
        "type": "array",
        "items": { "type": "integer", "minimum": 0, "exclusiveMaximum": MAX_SEATS },
        "uniqueItems": true,
    }
}
