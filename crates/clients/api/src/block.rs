//! Blocks as the RPC returns them.

use std::borrow::Cow;

use pawl_certificate::{Hash, Header};
use pawl_status::RefusedFork;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::value::RawValue;

use crate::flattened::deserialize_flattened;

/// In JSON: a hash, a pivot height, `"latest"` or `"finalized"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockSelector {
    Hash(Hash),
    PivotHeight(u64),
    Latest,
    Finalized,
}

impl JsonSchema for BlockSelector {
    fn schema_name() -> Cow<'static, str> {
        "BlockSelector".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        json_schema!({ "oneOf": [
            generator.subschema_for::<Hash>(),
            { "description": "A pivot height.", "type": "integer", "minimum": 0 },
            { "enum": ["latest", "finalized"] },
        ]})
    }
}

impl Serialize for BlockSelector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Hash(hash) => hash.serialize(serializer),
            Self::PivotHeight(height) => height.serialize(serializer),
            Self::Latest => "latest".serialize(serializer),
            Self::Finalized => "finalized".serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for BlockSelector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Box::<RawValue>::deserialize(deserializer)?;
        let selector = match String::deserialize(&*json).as_deref() {
            Ok("latest") => Some(Self::Latest),
            Ok("finalized") => Some(Self::Finalized),
            Ok(text) => text.parse().ok().map(Self::Hash),
            Err(_) => json.get().parse().ok().map(Self::PivotHeight),
        };
        let reason = r#"expected a block hash, a pivot height, "latest" or "finalized""#;
        selector.ok_or_else(|| de::Error::custom(reason))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct BlockInfo {
    pub hash: Hash,
    #[serde(flatten)]
    pub header: Header,
    pub is_final: bool,
    pub is_pivot: bool,
    /// The checkpoint that made it final.
    pub checkpoint_height: Option<u64>,
    /// Unless final: the newest checkpoint, as of which it is not.
    pub unfinalized_at_height: Option<u64>,
    pub transaction_count: u32,
}

impl<'de> Deserialize<'de> for BlockInfo {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields {
            hash: Hash,
            is_final: bool,
            is_pivot: bool,
            checkpoint_height: Option<u64>,
            unfinalized_at_height: Option<u64>,
            transaction_count: u32,
        }
        let (
            header,
            Fields {
                hash,
                is_final,
                is_pivot,
                checkpoint_height,
                unfinalized_at_height,
                transaction_count,
            },
        ) = deserialize_flattened(deserializer)?;
        Ok(Self {
            hash,
            header,
            is_final,
            is_pivot,
            checkpoint_height,
            unfinalized_at_height,
            transaction_count,
        })
    }
}

/// The result of `pawl_getDag`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DagView {
    /// The epochs of the requested pivot heights, in ledger order.
    pub blocks: Vec<BlockInfo>,
    /// The most recently refused forks, oldest first.
    pub refused_forks: Vec<RefusedFork>,
    /// The newest checkpoint, for which this answer holds.
    #[serde(default)]
    pub checkpoint_height: u64,
}
