//! The OpenRPC document, derived from the types of the methods.

use pawl_api::methods::{Method, NOTIFICATION_NAME, Subscription};
use schemars::{SchemaGenerator, generate::SchemaSettings};
use serde_json::{Value, json};

/// Returns the descriptions of a method and its companions. They are built at the first
/// request, so that most nodes hold none.
pub(crate) type DescribeMethod = fn(&mut SchemaGenerator) -> Vec<Value>;

pub(crate) fn describe_method<M: Method>(generator: &mut SchemaGenerator) -> Vec<Value> {
    let schema = M::json_schema(generator).to_value();
    let describe_parameter = |(name, parameter): (&String, &Value)| {
        let is_required =
            schema["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
        json!({ "name": name, "required": is_required, "schema": parameter })
    };
    let mut parameters: Vec<_> =
        schema["properties"].as_object().into_iter().flatten().map(describe_parameter).collect();
    // OpenRPC lists the required parameters first.
    parameters.sort_by_key(|parameter| parameter["required"] == false);
    vec![json!({
        "name": M::NAME,
        "description": schema["description"],
        "paramStructure": "by-name",
        "params": parameters,
        "result": { "name": "result", "schema": generator.subschema_for::<M::Output>() },
    })]
}

pub(crate) fn describe_subscription<M: Subscription>(
    generator: &mut SchemaGenerator,
) -> Vec<Value> {
    let mut methods = describe_method::<M>(generator);
    let identifier =
        json!({ "name": "subscription", "required": true, "schema": { "type": "integer" } });
    let item = std::mem::replace(&mut methods[0]["result"], identifier.clone());
    methods[0]["x-notification"] = json!({ "method": NOTIFICATION_NAME, "result": item });
    methods.push(json!({
        "name": M::UNSUBSCRIBE_NAME,
        "description": "Ends a subscription of this connection, and returns whether it existed.",
        "paramStructure": "either",
        "params": [identifier],
        "result": { "name": "result", "schema": { "type": "boolean" } },
    }));
    methods
}

pub(crate) fn create_document(methods: &[DescribeMethod]) -> Value {
    let settings = SchemaSettings::draft07()
        .with(|settings| settings.definitions_path = "/components/schemas".into());
    let mut generator = settings.into_generator();
    let methods: Vec<_> = methods.iter().flat_map(|describe| describe(&mut generator)).collect();
    json!({
        "openrpc": "1.3.2",
        "info": { "title": "pawl", "version": env!("CARGO_PKG_VERSION") },
        "methods": methods,
        "components": { "schemas": generator.take_definitions(true) },
    })
}
