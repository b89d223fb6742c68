//! The OpenRPC document, derived from the types of the methods.

use pawl_api::{
    ErrorCode, RpcError,
    methods::{COMMON_ERRORS, Method, NOTIFICATION_NAME, Subscription},
};
use schemars::{SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};

use crate::transport::ProtocolError;

/// Returns the descriptions of a method and its companions. They are built at the first
/// request, so that most nodes hold none.
pub(crate) type DescribeMethod = fn(&mut SchemaGenerator) -> Vec<Value>;

pub(crate) fn describe_method<M: Method>(generator: &mut SchemaGenerator) -> Vec<Value> {
    let schema = M::json_schema(generator).to_value();
    let describe_parameter = |name: &&str| {
        let is_required =
            schema["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
        json!({ "name": name, "required": is_required, "schema": schema["properties"][name] })
    };
    let parameters = Vec::from_iter(M::PARAMETER_NAMES.iter().map(describe_parameter));
    vec![json!({
        "name": M::NAME,
        "summary": schema["description"],
        "description": schema["description"],
        "paramStructure": "either",
        "params": parameters,
        "result": { "name": "result", "schema": generator.subschema_for::<M::Output>() },
        "errors": list_errors(COMMON_ERRORS.iter().chain(M::ERRORS)),
    })]
}

fn list_errors<'a>(codes: impl IntoIterator<Item = &'a ErrorCode>) -> Value {
    let create_reference = |code| json!({ "$ref": format!("#/components/errors/{code:?}") });
    codes.into_iter().map(create_reference).collect()
}

fn to_pascal_case(name: &str) -> String {
    let words = name.trim_start_matches("pawl_").split('_').filter(|word| !word.is_empty());
    words.map(|word| word[..1].to_uppercase() + &word[1..]).collect()
}

/// Gives `schema` and its subschemas the titles from which generators name their types.
fn add_titles(schema: &mut Value, title: &str) {
    let Some(schema) = schema.as_object_mut() else { return };
    // Draft 7 ignores the siblings of a reference.
    if schema.contains_key("$ref") {
        return schema.retain(|key, _| key == "$ref");
    }
    // Validators refuse formats such as `uint64`, which no draft defines.
    schema.remove("format");
    // Generators drop the null of a list of types.
    if let Some(Value::Array(types)) = schema.get("type").cloned() {
        let description = schema.remove_entry("description");
        let create_variant = |name: Value| match name == "null" {
            true => json!({ "type": name }),
            false => Value::from_iter(schema.clone().into_iter().chain([("type".into(), name)])),
        };
        let variants = types.into_iter().map(create_variant).collect();
        *schema = description.into_iter().chain([("oneOf".into(), variants)]).collect();
    }
    for (keyword, value) in schema.iter_mut() {
        match (keyword.as_str(), value) {
            ("properties", Value::Object(properties)) => {
                for (name, property) in properties {
                    add_titles(property, &format!("{title}Field{}", to_pascal_case(name)));
                }
            }
            ("items" | "allOf" | "anyOf" | "oneOf", Value::Array(schemas)) => {
                for (index, subschema) in schemas.iter_mut().enumerate() {
                    add_titles(subschema, &format!("{title}Variant{index}"));
                }
            }
            ("items", item) => add_titles(item, &format!("{title}Item")),
            _ => {}
        }
    }
    let is_null = schema.len() == 1 && schema.get("type").is_some_and(|name| name == "null");
    schema.insert("title".into(), if is_null { "NullValue" } else { title }.into());
}

fn add_method_titles(method: &mut Value) {
    let title = to_pascal_case(method["name"].as_str().expect("a method has a name"));
    for parameter in method["params"].as_array_mut().into_iter().flatten() {
        let name = to_pascal_case(parameter["name"].as_str().expect("a parameter has a name"));
        add_titles(&mut parameter["schema"], &format!("{title}Parameter{name}"));
    }
    add_titles(&mut method["result"]["schema"], &format!("{title}Result"));
}

pub(crate) fn describe_subscription<M: Subscription>(
    generator: &mut SchemaGenerator,
) -> Vec<Value> {
    let mut methods = describe_method::<M>(generator);
    let identifier =
        json!({ "name": "subscription", "required": true, "schema": { "type": "integer" } });
    let item = std::mem::replace(&mut methods[0]["result"], identifier.clone());
    methods[0]["x-notification"] = json!({ "method": NOTIFICATION_NAME, "result": item });
    let description = "Ends a subscription of this connection, and returns whether it existed.";
    methods.push(json!({
        "name": M::UNSUBSCRIBE_NAME,
        "summary": description,
        "description": description,
        "paramStructure": "either",
        "params": [identifier],
        "result": { "name": "result", "schema": { "type": "boolean" } },
        "errors": list_errors(&[ErrorCode::InvalidParams]),
    }));
    let add_error = |method: &mut Value, error: ProtocolError| {
        let errors = method["errors"].as_array_mut().expect("a method has errors");
        errors.push(json!(RpcError::from(error)));
    };
    methods.iter_mut().for_each(|method| add_error(method, ProtocolError::WebSocketRequired));
    add_error(&mut methods[0], ProtocolError::TooManySubscriptions);
    methods
}

pub(crate) fn create_document(methods: &[DescribeMethod]) -> Value {
    let settings = SchemaSettings::draft07()
        .with(|settings| settings.definitions_path = "/components/schemas".into());
    let mut generator = settings.into_generator();
    let mut methods = Vec::from_iter(methods.iter().flat_map(|describe| describe(&mut generator)));
    methods.iter_mut().for_each(add_method_titles);
    let mut schemas = generator.take_definitions(true);
    schemas.iter_mut().for_each(|(name, schema)| add_titles(schema, name));
    let describe_error = |code: &ErrorCode| {
        (format!("{code:?}"), json!(RpcError::new(*code, code.get_description())))
    };
    let errors = Map::from_iter(ErrorCode::ALL.iter().map(describe_error));
    json!({
        "openrpc": "1.3.2",
        "info": { "title": "pawl", "version": env!("CARGO_PKG_VERSION") },
        "methods": methods,
        "components": { "schemas": schemas, "errors": errors },
    })
}
