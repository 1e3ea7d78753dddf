//! Walks every route of `/openapi.json`, so that a new one is checked without being listed here.
//!
//! A stranger puts a trace's name, its id and its run into each parameter and each field of a body.
//! The replies must be the same before that trace exists, while it does, and once it is deleted.
//! So must those that name nothing.

use std::collections::BTreeMap;

use ripplecast_api::upload::Uploader;
use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_trace::{ChunkSink, TraceHeader};
use serde_json::{Map, Value, json};

use super::{GENERATE, User};
use crate::support::Site;

const OWN: &str = "own";
/// These count all that the cluster holds, or come in random order. They must still name nothing.
const VARYING: [&str; 4] =
    ["/v1/uploads/{id}/holders/{rank}", "/metrics", "/v1/cluster", "/v1/server"];
/// Parameters of paths that stand for no trace or run.
const OTHER_THINGS: [&str; 7] = ["backup", "owner", "page", "user", "subject", "rank", "number"];

/// A value with which a call gets as far as looking for its traces.
fn sample(place: &str, name: &str, schema: &Value, own: &Value) -> Value {
    match (name, schema["type"].as_str()) {
        ("header", _) => json!({ "ranks": 1, "source": "", "partial": false }),
        ("steps", _) if place == "body" => json!({ "count": 12 }),
        ("format", _) => json!("csv"),
        ("ranks" | "steps", _) => json!("0"),
        ("id", _) => own["id"].clone(),
        (_, Some("integer" | "number")) => json!(0),
        (_, Some("boolean")) => json!(false),
        (_, Some("array")) => json!([]),
        _ => json!(OWN),
    }
}

/// One call, as its values by place (`path`, `query` or `body`) and name.
#[derive(Clone)]
pub struct Call {
    pub method: String,
    pub path: String,
    values: BTreeMap<(String, String), Value>,
}

fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), Into::into)
}

impl Call {
    pub fn send(&self, client: &Client) -> Result<String, ApiError> {
        let (mut path, mut query, mut body) = (self.path.clone(), Vec::new(), Map::new());
        for ((place, name), value) in self.values.iter().filter(|it| !it.1.is_null()) {
            match place.as_str() {
                "path" => path = path.replace(&format!("{{{name}}}"), &text(value)),
                "query" => query.push((name, text(value))),
                _ => _ = body.insert(name.clone(), value.clone()),
            }
        }
        let pairs = Vec::from_iter(query.iter().map(|(name, value)| format!("{name}={value}")));
        let whole = format!("{path}?{}", pairs.join("&"));
        match self.method.as_str() {
            "get" => Ok(String::from_utf8_lossy(&client.get_bytes(&path, &query)?).into()),
            "delete" => client.delete(&whole).map(|_: Value| String::new()),
            _ => client.post(&whole, &body).map(|_: Value| String::new()),
        }
    }
}

fn resolved<'a>(description: &'a Value, schema: &'a Value) -> &'a Value {
    schema["$ref"].as_str().map_or(schema, |it| description.pointer(&it[1..]).unwrap())
}

/// Every route, about the trace `own`. Values that may be left out are null.
pub fn calls(client: &Client, own: &Value) -> Vec<Call> {
    let description: Value = client.get("/openapi.json", &()).unwrap();
    let mut calls = Vec::new();
    for (path, item) in description["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            // These take addresses and no traces, and would look a name up as a host.
            if ["/v1/cluster/", "/v1/server/", "/v1/servers/"].iter().any(|it| path.starts_with(it))
            {
                continue;
            }
            let mut values = BTreeMap::new();
            let mut add = |place: &str, name: &str, schema: &Value, is_required: bool| {
                let value = if is_required {
                    sample(place, name, resolved(&description, schema), own)
                } else {
                    Value::Null
                };
                values.insert((place.into(), name.into()), value);
            };
            for it in operation["parameters"].as_array().into_iter().flatten() {
                if let Some(place @ ("path" | "query")) = it["in"].as_str() {
                    // A diff needs this or a baseline.
                    let is_required = it["required"] == true || it["name"] == "old";
                    add(place, it["name"].as_str().unwrap(), &it["schema"], is_required);
                }
            }
            let body = &operation["requestBody"]["content"]["application/json"]["schema"];
            let body = resolved(&description, body);
            for (name, schema) in body["properties"].as_object().into_iter().flatten() {
                let is_required =
                    body["required"].as_array().is_some_and(|it| it.contains(&json!(name)));
                add("body", name, schema, is_required);
            }
            calls.push(Call { method: method.clone(), path: path.clone(), values });
        }
    }
    calls
}

fn delete_all_but_own(client: &Client) {
    for made in client.traces().unwrap().traces.iter().filter(|it| it.trace != OWN) {
        client.delete::<Value>(&format!("/v1/traces/{}?id={}", made.trace, made.id)).unwrap();
    }
}

/// The replies to each call with each of `names` in each place, and to each GET with none.
fn walk(client: &Client, calls: &[Call], names: &[Value]) -> BTreeMap<String, String> {
    let mut replies = BTreeMap::new();
    for call in calls {
        let route = format!("{} {}", call.method, call.path);
        if call.method == "get" {
            let reply = format!("{:?}", call.send(client));
            let is_refused = reply.contains("kind: Invalid") && !call.path.contains('{');
            assert!(!is_refused, "`sample` lacks one of the values of {route}: {reply}");
            assert!(!reply.contains("classified"), "{route}: {reply}");
            replies
                .extend((!VARYING.contains(&call.path.as_str())).then(|| (route.clone(), reply)));
        }
        for (slot @ (place, field), (at, name)) in
            call.values.keys().flat_map(|it| names.iter().enumerate().map(move |name| (it, name)))
        {
            // That is a new trace's. All users share the names, so one that is taken is refused.
            if (place.as_str(), field.as_str()) == ("body", "name") {
                continue;
            }
            if name.is_number() && !(field.ends_with("id") || field.contains("trace")) {
                continue;
            }
            let mut call = call.clone();
            call.values.insert(slot.clone(), name.clone());
            let reply = format!("{:?}", call.send(client)).replace(&text(name), "NAME");
            if call.method != "get" && reply.starts_with("Ok") {
                delete_all_but_own(client);
            }
            // Where a body could not be parsed depends on the length of the name.
            let reply = reply.split(" at line 1 column ").next().unwrap().to_owned();
            replies.insert(format!("{route} with name {at} as {place} {field}"), reply);
        }
        for (_, field) in
            call.values.keys().filter(|it| it.0 == "path" && !OTHER_THINGS.contains(&&*it.1))
        {
            let is_refused = (0..names.len()).any(|at| {
                let reply = replies
                    .get(&format!("{route} with name {at} as path {field}"))
                    .map_or("", String::as_str);
                [ErrorKind::NotFound, ErrorKind::Forbidden]
                    .iter()
                    .any(|it| reply.contains(&format!("{it:?}")))
            });
            assert!(
                is_refused,
                "{route} has no check of {field}, or `sample` lacks one of its values"
            );
        }
    }
    replies
}

#[test]
fn no_route_tells_a_trace_of_another_group_from_none() {
    let site = Site::cluster(2);
    let (owner, stranger) =
        (User::new(&site, "--user classified --group classified"), User::new(&site, "--user bo"));
    let (own, client) = (stranger.json(&format!("{GENERATE} --name {OWN}")), stranger.client());
    let calls = calls(&client, &own);
    let absent = [
        json!("absent"),
        json!("absent"),
        json!("run-99999999999"),
        json!(1_u64 << 50),
        json!(1_u64 << 50),
    ];
    // The runs that the stranger's own calls make are there after the first walk.
    walk(&client, &calls, &absent);
    let before = walk(&client, &calls, &absent);

    let stall = "--stall rank=1,step=6,for=300ms --label classified=classified";
    let ready = owner.json(&format!("{GENERATE} --name classified-ready {stall}"));
    owner.json("diagnose classified-ready");
    let run = owner.json("run classified-ready --slow-compute by=5%");
    let header = TraceHeader { ranks: 2, ..TraceHeader::default() };
    Uploader::new(owner.client(), "classified-open").begin(&header).unwrap();
    let open = owner.json("traces classified-open");
    crate::uploads::upload(
        &owner.client(),
        open["id"].as_u64().unwrap(),
        [(0, 0, b"classified".to_vec())],
    )
    .unwrap();
    let classified = [&ready["trace"], &open["trace"], &run["run"], &ready["id"], &open["id"]];
    let kept = [owner.json("traces"), owner.json("runs")];

    let lists = walk(&client, &calls, &absent);
    let named = walk(&client, &calls, &classified.map(Value::clone));
    assert_eq!([owner.json("traces"), owner.json("runs")], kept);

    let traces =
        [&ready, &open].map(|it| format!("/v1/traces/{}?id={}", text(&it["trace"]), it["id"]));
    for path in [format!("/v1/runs/{}", text(&run["run"]))].iter().chain(&traces) {
        for _ in ["first", "repeat"] {
            owner.client().delete::<Value>(path).unwrap();
        }
    }
    let deleted = walk(&client, &calls, &classified.map(Value::clone));
    let named = named.iter().chain(&deleted).filter(|it| it.0.contains(" with name "));
    for (call, reply) in lists.iter().chain(named) {
        assert_eq!(*reply, before[call], "{call}");
    }
}
