//! Lists come whole, or in pages that add up to the whole.

use ripplecast_api::ErrorKind;
use serde_json::{Value, json};

use crate::support::Site;

#[test]
fn pages_add_up_to_the_list_that_a_call_with_no_limit_gets_whole() {
    let site = Site::cluster(2);
    let client = site.client();
    site.text("generate ring --ranks 2 --steps 3 --name job");
    for number in 0..270 {
        let header = json!({"ranks": 1, "source": "test", "partial": false});
        let upload = json!({"name": format!("t{number}"), "header": header, "labels": {"odd": (number % 2).to_string()}});
        client.post::<Value>("/v1/uploads", &upload).unwrap();
    }
    for seed in 0..70 {
        let request = json!({"trace": "job", "scenario": {"jitter": "share=2%", "seed": seed}});
        client.post::<Value>("/v1/runs?wait_ms=60000", &request).unwrap();
    }
    for (list, query, flags, count) in [
        ("traces", vec![], "", 271),
        ("traces", vec![("label", "odd=1")], "--label odd=1", 135),
        ("runs", vec![], "", 71),
        ("runs", vec![("trace", "job")], "job", 71),
    ] {
        let whole: Value = client.get(&format!("/v1/{list}"), &query).unwrap();
        assert_eq!(
            (whole[list].as_array().unwrap().len(), &whole["earlier"]),
            (count, &Value::Null)
        );
        assert_eq!(site.json(&format!("{list} {flags}")), whole);
        assert!(site.text(&format!("{list} {flags}")).lines().count() > count);
        let mut before = String::new();
        for expected in whole[list].as_array().unwrap().rchunks(45) {
            let page = site.json(&format!("{list} {flags} --limit 45 {before}"));
            assert_eq!(page[list], json!(expected));
            before = page["earlier"].as_str().map_or(String::new(), |it| format!("--before {it}"));
        }
        assert_eq!(before, "");
        for query in [("limit", "0"), ("limit", "-1"), ("before", "soon")] {
            let refusal = client.get::<Value>(&format!("/v1/{list}"), &[query]).unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Invalid);
        }
    }
}
