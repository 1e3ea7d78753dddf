//! Who reads which traces, and for how long.

mod every_route;

use ripplecast_api::{Client, ClientConfig, ErrorKind};
use serde_json::{Value, json};

use crate::support::{Site, eventually, succeeded};

pub const GENERATE: &str = "generate ring --ranks 8 --ranks-per-node 2 --steps 12";

/// The holder of one token.
pub struct User<'a> {
    site: &'a Site,
    token: Value,
}

impl<'a> User<'a> {
    /// `flags` are those of `access token`.
    pub fn new(site: &'a Site, flags: &str) -> Self {
        Self { site, token: site.json(&format!("access token {flags}")) }
    }

    fn output(&self, line: &str) -> std::process::Output {
        let mut command = self.site.command(&format!("--json {line}"));
        command.env("RIPPLECAST_TOKEN", self.token["token"].as_str().unwrap()).output().unwrap()
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&succeeded(line, self.output(line))).unwrap()
    }

    /// The kind of error of a command that must fail.
    pub fn refusal(&self, line: &str) -> Value {
        let output = self.output(line);
        assert_eq!(output.status.code(), Some(1), "{line}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"]["kind"].clone()
    }

    pub fn client(&self) -> Client {
        let url = self.site.cluster.as_ref().unwrap()["url"].as_str().unwrap();
        Client::new(&ClientConfig::new(url, self.token["token"].as_str().map(Into::into))).unwrap()
    }

    fn traces(&self) -> Vec<String> {
        self.client().traces().unwrap().traces.into_iter().map(|it| it.trace).collect()
    }
}

#[test]
fn a_trace_is_read_by_its_owner_its_groups_and_admins_also_after_a_restart() {
    let mut site = Site::cluster(2);
    let flags = ["ana --group sea", "bo --group sea,ice", "cy --group ice", "di", "ed"];
    let [ana, bo, cy, di, ed] = flags.map(|flags| User::new(&site, &format!("--user {flags}")));
    for (user, name) in [(&ana, "a"), (&bo, "b"), (&di, "d")] {
        user.json(&format!("{GENERATE} --name {name}"));
    }
    // A derived trace reaches nobody whom its source does not.
    bo.json("restep a --name a2 --step-count 12");
    bo.json("run a --slow-compute by=5%");
    assert_eq!(bo.refusal("delete a"), "forbidden");
    assert_eq!(cy.refusal("restep a --name mine --step-count 12"), "not_found");
    assert_eq!(cy.refusal(&format!("{GENERATE} --name a")), "conflict");

    let (moved, root) =
        (User::new(&site, "--user ana --group air"), User::new(&site, "--user root --admin"));
    let tokens = [ana, bo, cy, di, ed, moved, root].map(|user| user.token);
    site.text("cluster down --dir cluster");
    site.up(2);
    let seen = tokens.map(|token| User { site: &site, token }.traces().join(" "));
    assert_eq!(seen, ["a b a2", "a b a2", "b", "d", "d", "a", "a b d a2"]);
}

#[test]
fn an_upload_token_grants_no_more_than_its_users() {
    let site = Site::cluster(2);
    let ana = User::new(&site, "--user ana --group sea --group ice --expires 1h");
    let job = User { site: &site, token: ana.json("access token --upload t") };
    assert_eq!(job.token["expires_at"], ana.token["expires_at"]);
    assert_eq!(job.json(&format!("{GENERATE} --name t"))["groups"], json!(["ice", "sea"]));
    assert_eq!(ana.json("access token --upload u --group sea")["groups"], json!(["sea"]));
    assert_eq!(site.json("access token --user ana --upload u")["groups"], json!(["ice", "sea"]));
    for flags in ["--group air", "--group sea,air", "--expires 2h"] {
        assert_eq!(ana.refusal(&format!("access token --upload u {flags}")), "forbidden");
    }
    let token = User::new(&site, "--user bo").json("access token --upload t");
    assert_eq!(User { site: &site, token }.refusal("traces t"), "not_found");
    for flags in ["--expires 0s", "--expires soon", "--group a/b"] {
        site.error(&format!("access token --user bo {flags}"));
    }
}

#[test]
fn a_token_stops_working_when_it_expires() {
    let site = Site::cluster(2);
    let (brief, lasting) =
        (User::new(&site, "--user ana --expires 1s"), User::new(&site, "--user ana --expires 90d"));
    eventually("the token has expired", || {
        brief.client().traces().is_err_and(|error| error.kind == ErrorKind::Unauthenticated)
    });
    assert_eq!(brief.refusal(&format!("{GENERATE} --name t")), "unauthenticated");
    assert!(lasting.traces().is_empty());
}

#[test]
fn metrics_count_only_the_traces_runs_and_jobs_that_a_token_may_see() {
    let site = Site::cluster(2);
    let [ana, bo] = ["ana --group sea", "bo"].map(|it| User::new(&site, &format!("--user {it}")));
    let counts = |user: &User| {
        let text = String::from_utf8(user.client().get_bytes("/metrics", &()).unwrap()).unwrap();
        let lines =
            text.lines().filter_map(|line| line.strip_prefix("ripplecast_")?.split_once(' '));
        let own = lines
            .filter(|line| ["traces", "runs_", "jobs_"].iter().any(|it| line.0.starts_with(it)));
        own.map(|(_, count)| count.parse::<f64>().unwrap()).sum::<f64>()
    };
    ana.json("generate ocean --name t --ranks 64 --steps 100");
    for seed in 0..3 {
        ana.json(&format!("run t --jitter share=2% --seeds 256 --seed {seed} --detach"));
        assert_eq!(counts(&bo), 0.0);
    }
    assert!(counts(&ana) >= 2.0);
}
