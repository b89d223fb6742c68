//! The OpenAPI document, which is generated from the routes.

use hyper::Method;
use schemars::generate::SchemaSettings;
use serde_json::{Value, json};

use super::{endpoints::ROUTES, server::MAX_BODY_BYTES};
use crate::credit_page::CreditPage;

fn create_content(schema: impl Into<Value>) -> Value {
    json!({"application/json": {"schema": schema.into()}})
}

fn list_query_parameters(request: &Value) -> Vec<Value> {
    let properties = request["properties"].as_object().into_iter().flatten();
    let create_parameter = |(name, schema): (&String, &Value)| {
        let is_required =
            request["required"].as_array().is_some_and(|it| it.contains(&json!(name)));
        json!({"name": name, "in": "query", "required": is_required, "schema": schema})
    };
    properties.map(create_parameter).collect()
}

fn describe_webhook(page: Value) -> Value {
    let headers = [
        ("webhook-id", "Unique for each request. Recognize a repeated credit by its `key`."),
        ("webhook-timestamp", "The Unix time of this attempt, in seconds."),
        (
            "webhook-signature",
            "For each secret, `v1,` and the Base64 of the HMAC-SHA256 of `ID.TIMESTAMP.BODY`, with spaces between.",
        ),
    ];
    let parameters = headers.map(|(name, description)| {
        json!({"name": name, "in": "header", "required": true, "description": description, "schema": {"type": "string"}})
    });
    json!({"post": {
        "operationId": "receiveCredits",
        "description": "Delivers each credit at least once and in order. Book each `key` once.",
        "security": [],
        "parameters": parameters,
        "requestBody": {"required": true, "content": create_content(page)},
        "responses": {"2XX": {"description": "The receiver has stored the credits. After any other result they are sent again."}},
    }})
}

pub fn create_openapi_document() -> Value {
    let settings = SchemaSettings::draft2020_12()
        .with(|it| it.definitions_path = "/components/schemas".into());
    let mut requests = settings.clone().for_deserialize().into_generator();
    let mut responses = settings.for_serialize().into_generator();
    let mut paths = json!({});
    for route in &ROUTES {
        let mut request = (route.describe_request)(&mut requests);
        let mut operation = json!({
            "operationId": route.operation_id,
            "description": request.remove("description"),
            "responses": {
                "200": {"description": "Success", "content": create_content((route.describe_response)(&mut responses))},
                "default": {"$ref": "#/components/responses/Error"},
            },
        });
        if route.method == Method::GET {
            operation["parameters"] = list_query_parameters(request.as_value()).into();
        } else {
            operation["requestBody"] =
                json!({"required": true, "content": create_content(request)});
        }
        paths[route.path][route.method.as_str().to_lowercase()] = operation;
    }
    let webhook = describe_webhook(responses.subschema_for::<CreditPage>().into());
    let mut schemas = requests.take_definitions(true);
    schemas.extend(responses.take_definitions(true));
    schemas.insert(
        "Error".into(),
        json!({"type": "object", "required": ["error"], "properties": {"error": {"type": "string"}}}),
    );
    let error_description = format!(
        "400: the request is invalid. 401: the token is wrong. 404: no such route, address or transfer. \
         408: the body was too slow. 409: it contradicts the database. 413: the body exceeds {MAX_BODY_BYTES} bytes. \
         500 and 503: the outcome is unknown, so repeat the request."
    );
    json!({
        "openapi": "3.1.0",
        "info": {"title": "pawl deposits", "version": "1", "description": "The HTTP API of the crediting service."},
        "security": [{"token": []}],
        "paths": paths,
        "webhooks": {"credits": webhook},
        "components": {
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "responses": {"Error": {
                "description": error_description,
                "content": create_content(json!({"$ref": "#/components/schemas/Error"})),
            }},
            "schemas": schemas,
        },
    })
}
