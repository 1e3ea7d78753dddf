//! `/openapi.json`: the routes' own descriptions, with what they share and what no derive can say.

use ripplecast_api::queries::ExportFormat;
use ripplecast_api::{ApiError, Scenario};
use serde_json::{Map, Value, json};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{ContentBuilder, Ref, ResponseBuilder};

const SCHEMAS: &str = "#/components/schemas/";

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Ripplecast",
        description = "Finds where a stall in an MPI job began, and predicts what jitter or a \
                       slower network would do. Any server answers any call, and every call is \
                       safe to repeat. Times are integer nanoseconds."
    ),
    components(schemas(ApiError, ExportFormat)),
    security(("token" = []))
)]
pub(super) struct Description;

pub(super) fn text(mut api: utoipa::openapi::OpenApi) -> String {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", bearer);
    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("ApiError"))).build();
    let failure = ResponseBuilder::new()
        .description("A failure, with its cause and cure")
        .content("application/json", content)
        .build();
    for item in api.paths.paths.values_mut() {
        for operation in
            [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten()
        {
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    let mut api = serde_json::to_value(api).expect("the description serialises");
    let schemas = api["components"]["schemas"].as_object_mut().expect("it has schemas");
    make_flattened_options_optional(schemas);
    allow_short_scenarios(schemas);
    format!("{api:#}")
}

/// A flattened `Option` is derived as "null, or all its fields". In truth its fields may be absent.
fn make_flattened_options_optional(schemas: &mut Map<String, Value>) {
    let originals = schemas.clone();
    let parts = schemas.values_mut().filter_map(|schema| schema.get_mut("allOf")?.as_array_mut());
    for part in parts.flatten().filter(|part| part["oneOf"][0]["type"] == "null") {
        let name = part["oneOf"][1]["$ref"].as_str().and_then(|it| it.strip_prefix(SCHEMAS));
        let fields = &originals[name.expect("what is flattened has a name")]["properties"];
        *part = json!({ "type": "object", "properties": fields });
    }
}

/// A request may spell a scenario as its flags do. Replies have lists of tables of texts.
fn allow_short_scenarios(schemas: &mut Map<String, Value>) {
    let (word, clause) =
        (json!({ "type": ["string", "number"] }), json!({ "$ref": format!("{SCHEMAS}Clause") }));
    let setting = json!({ "type": ["string", "number", "array"], "items": word });
    schemas["Clause"]["type"] = json!(["object", "string"]);
    schemas["Clause"]["additionalProperties"] = setting.clone();
    schemas["Sweep"]["properties"]["values"]["items"] = setting;
    let fields = &mut schemas["Scenario"]["properties"];
    for flag in Scenario::CLAUSE_FLAGS.into_iter().chain(["remove-stall"]) {
        let clauses = json!({ "anyOf": [{ "type": "array", "items": clause }, clause] });
        fields[flag.replace('-', "_")] = clauses.clone();
        fields[flag] = clauses;
    }
    fields["noise-clock"] = fields["noise_clock"].clone();
}
