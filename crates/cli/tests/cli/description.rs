//! The HTTP interface does what `/openapi.json` says, and nothing else.

use std::path::Path;
use std::process::Command;

use ripplecast_api::ErrorKind;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::support::{Site, succeeded};

#[test]
fn every_call_refuses_what_it_does_not_know() {
    let site = Site::cluster(2);
    site.text("generate ring --name t --ranks 4 --steps 5");
    let (client, run) = (site.client(), site.json("run t --slow-compute by=5%")["run"].clone());
    let run = run.as_str().unwrap();
    let description: Value = client.get("/openapi.json", &()).unwrap();
    for (path, item) in description["paths"].as_object().unwrap() {
        let path = path.replace("{run}", run).replace("{name}", "t");
        let parts = path.split('/').map(|part| if part.starts_with('{') { "1" } else { part });
        let path = format!("{}?dry_run=true", Vec::from_iter(parts).join("/"));
        for method in item.as_object().unwrap().keys() {
            let reply = match method.as_str() {
                "get" => client.get::<Value>(&path, &()),
                "delete" => client.delete(&path),
                _ => client.post(&path, &()),
            };
            let error = reply.expect_err(&path);
            assert!(
                error.kind == ErrorKind::Invalid && error.cause.contains("dry_run"),
                "{method} {path}: {error}"
            );
        }
    }
    let header = json!({ "ranks": 4, "source": "mine", "partial": false });
    let misspelt = json!({ "ranks": 4, "source": "mine", "partial": false, "frist_step": 5 });
    for (path, body) in [
        ("/v1/uploads", json!({ "name": "u", "header": header, "step": { "count": 3 } })),
        ("/v1/uploads", json!({ "name": "u", "header": misspelt })),
        (&format!("/v1/runs/{run}/cancel"), json!({ "dry_run": true })),
    ] {
        assert_eq!(
            client.post::<Value>(path, &body).unwrap_err().kind,
            ErrorKind::Invalid,
            "{body}"
        );
    }
    assert_eq!(site.json("runs")["runs"].as_array().unwrap().len(), 2);
}

#[test]
fn real_requests_and_replies_fit_the_description() {
    let found = Command::new("python3").args(["-c", "import jsonschema"]).output();
    if !found.is_ok_and(|output| output.status.success()) {
        let need = "this needs Python's jsonschema";
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{need}");
        return eprintln!("skipped: {need}");
    }
    let site = Site::cluster(2);
    site.text("generate ocean --name sea --ranks 64 --steps 10 --stall rank=9,step=6,for=300ms");
    std::fs::write(site.path("t.csv"), "rank,op,start_ns,end_ns,note\n0,compute,0,900,hello\n")
        .unwrap();
    site.text("import t.csv --name noted");
    site.text("generate ocean --name wider --ranks 128 --steps 4");
    let spool = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/record/spools/0.6.0");
    succeeded(
        "cp",
        Command::new("cp").args(["-r", spool]).arg(site.path("spool")).output().unwrap(),
    );
    site.text("import spool --name recorded");
    let (binary, mut python) = (site.command(""), Command::new("python3"));
    python.envs(binary.get_envs().filter_map(|(name, value)| Some((name, value?))));
    python.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/check_replies.py"));
    succeeded("check_replies.py", python.output().unwrap());
}

#[test]
fn json_on_the_command_line_has_the_digits_of_the_reply() {
    let site = Site::cluster(2);
    site.text("generate ocean --name t --ranks 64 --steps 200");
    site.text("run t --jitter share=2%");
    let reply: Box<RawValue> = site.client().get("/v1/runs/run-2/compare", &()).unwrap();
    assert_eq!(site.text("--json compare run-2").trim_end(), reply.get());
}

#[test]
fn a_run_that_is_not_published_has_no_names() {
    let site = Site::cluster(2);
    site.text("generate ocean --name t --ranks 16 --steps 4");
    // Two fine sources cut into each other, so this hour takes billions of steps.
    site.text(
        "run t --delay rank=0..15,for=60min --jitter share=40%,detour=1us \
         --jitter share=40%,period=3us --detach",
    );
    site.text("cancel run-2");
    let error = site.client().get::<Value>("/v1/runs/run-2/names", &()).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
}
