//! Derives both the handler of a route and its description from the types of an endpoint.

use anyhow::Result;
use hyper::Method;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Operator, ServiceConfig, failure::Refusal, own_address_check::OwnAddressCheck};

/// What an endpoint works with.
pub(super) struct Context<'a> {
    pub operator: &'a mut Operator,
    pub config: &'a ServiceConfig,
    pub own_addresses: &'a OwnAddressCheck,
}

/// A request. Its fields are the query of a `GET`, or the JSON body of a `POST`.
pub(super) trait Endpoint: DeserializeOwned + JsonSchema {
    const METHOD: Method;
    const PATH: &str;
    const OPERATION_ID: &str;
    type Response: Serialize + JsonSchema;

    fn handle_request(self, context: Context) -> Result<Self::Response>;
}

pub(super) struct Route {
    pub method: Method,
    pub path: &'static str,
    pub operation_id: &'static str,
    pub describe_request: fn(&mut SchemaGenerator) -> Schema,
    pub describe_response: fn(&mut SchemaGenerator) -> Schema,
    /// Takes the query or the body, and returns JSON.
    pub handle_request: fn(&[u8], Context) -> Result<String>,
}

fn parse_request<E: Endpoint>(input: &[u8]) -> Result<E, String> {
    if E::METHOD == Method::GET {
        let deserializer = serde_urlencoded::Deserializer::new(form_urlencoded::parse(input));
        return serde_path_to_error::deserialize(deserializer).map_err(|error| error.to_string());
    }
    let deserializer = &mut serde_json::Deserializer::from_slice(input);
    let request =
        serde_path_to_error::deserialize(&mut *deserializer).map_err(|error| error.to_string())?;
    deserializer.end().map(|()| request).map_err(|error| error.to_string())
}

impl Route {
    pub const fn new<E: Endpoint>() -> Self {
        Self {
            method: E::METHOD,
            path: E::PATH,
            operation_id: E::OPERATION_ID,
            describe_request: E::json_schema,
            describe_response: SchemaGenerator::subschema_for::<E::Response>,
            handle_request: |input, context| {
                let request = parse_request::<E>(input).map_err(Refusal::Invalid)?;
                Ok(serde_json::to_string(&request.handle_request(context)?)?)
            },
        }
    }
}
