//! Servers in containers, each of which has a host name of its own.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use serde_json::json;

use crate::support::{Site, free_address};

/// A `serve` process, which is killed when this is dropped, and its address.
struct Served(Child, String);

impl Drop for Served {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Starts a server in a container of this name, or else outside any, and waits until it is ready.
/// With no flags, it founds a cluster.
fn serve(site: &Site, container: Option<&str>, flags: &str) -> Served {
    let mut command = Command::new(if container.is_some() { "unshare" } else { "env" });
    if let Some(name) = container {
        command.args(["-ru", "sh", "-c", &format!("hostname {name} && exec \"$@\""), "-"]);
    }
    command.args([env!("CARGO_BIN_EXE_ripplecast"), "serve", "--data"]);
    command.arg(site.path(container.unwrap_or("bare")));
    let address = free_address();
    command.args(["--listen", &address]);
    command.args(["--threads", "1"]).args(flags.split_whitespace());
    let child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut served = Served(child, address);
    if flags.is_empty() {
        site.json(&format!("cluster init {}", served.1));
    }
    BufReader::new(served.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    served
}

fn machines(site: &Site) -> Vec<String> {
    let servers = site.client().status().unwrap().servers;
    servers.into_iter().map(|server| server.machine).collect()
}

#[test]
fn containers_on_one_host_are_one_machine_unless_they_are_named() {
    if !Command::new("unshare").args(["-ru", "true"]).status().is_ok_and(|it| it.success()) {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "there are no user namespaces");
        return eprintln!("skipped: there are no user namespaces");
    }
    let mut site = Site::embedded();
    let first = serve(&site, Some("box-b"), "");
    site.cluster = Some(json!({ "url": first.1, "token": "" }));
    let join = format!("--join {}", first.1);
    let _others = ["box-a", "box-c"].map(|name| serve(&site, Some(name), &join));
    assert_eq!(machines(&site), ["box-a"; 3]);

    let _bare = serve(&site, None, &join);
    assert!(machines(&site).windows(2).all(|pair| pair[0] == pair[1]));
    let upload = "generate ring --name t --ranks 4 --steps 2";
    assert!(site.error(upload).contains("containers on one host are one machine"));

    let _named = serve(&site, Some("box-d"), &format!("{join} --machine elsewhere"));
    site.json(upload);
    assert_eq!(site.json("cluster status")["copies"], 2);
}
