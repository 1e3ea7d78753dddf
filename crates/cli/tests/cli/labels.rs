//! A trace's labels, and the time at which its job ran.

use ripplecast_api::{ErrorKind, Timestamp};
use serde_json::{Value, json};

use crate::support::Site;

const GENERATE: &str = "generate ring --ranks 4 --steps 4";

fn names(list: &Value) -> Vec<&str> {
    list["traces"].as_array().unwrap().iter().map(|it| it["trace"].as_str().unwrap()).collect()
}

#[test]
fn labels_select_traces_and_pass_to_derived_ones() {
    let (site, began) = (Site::embedded(), Timestamp::now());
    let a = site.json(&format!("{GENERATE} --name a --label build=v1 --label flags=-O=2&x,ü"));
    assert_eq!(a["labels"], json!({ "build": "v1", "flags": "-O=2&x,ü" }));
    assert!(a["recorded_at"].as_str().unwrap() >= began.to_string().as_str());
    site.text("export a --format csv --output a.csv");
    site.text("import a.csv --name b --label build=v2 --recorded-at 2020-02-29");
    let c = site.json("restep b --name c --step-count 4");
    assert_eq!(c["recorded_at"], "2020-02-29T00:00:00Z");

    assert_eq!(names(&site.json("traces")), ["a", "b", "c"]);
    assert_eq!(names(&site.json("traces --label build=v2")), ["b", "c"]);
    assert_eq!(names(&site.json("traces --label build=v1 --label flags=-O=2&x,ü")), ["a"]);
    assert!(names(&site.json("traces --label build=v2 --label flags=-O=2&x,ü")).is_empty());
}

#[test]
fn a_refused_upload_makes_no_trace_and_changes_no_label() {
    let site = Site::cluster(2);
    let too_long = format!("k={}", "v".repeat(2048));
    for label in ["build", "=v1", "a,b=c", "k=1 --label k=2", &too_long] {
        site.error(&format!("{GENERATE} --name t --label {label}"));
    }
    let header = json!({ "ranks": 1, "source": "mine", "partial": false });
    let request = json!({ "name": "t", "header": header, "labels": { "k": "\u{1b}[2J" } });
    let refusal = site.client().post::<Value>("/v1/uploads", &request).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Invalid);
    assert!(names(&site.json("traces")).is_empty());

    for _ in 0..2 {
        site.text(&format!("{GENERATE} --name t --label build=v1"));
    }
    site.error(&format!("{GENERATE} --name t --label build=v2"));
    assert_eq!(site.json("traces t")["labels"], json!({ "build": "v1" }));
}
