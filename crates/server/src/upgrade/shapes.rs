//! Fails if a message between releases, or a stored type, differs from its file in `tests/shapes`.
//!
//! With `RIPPLECAST_BLESS=1` it writes the files, but none that an earlier release has written.

use std::path::Path;

use ripplecast_net::{PROTOCOL, Shapes};

use crate::{Config, Server, build, run};

const HEADING: &str = concat!("# As release ", env!("CARGO_PKG_VERSION"), " encodes it.\n");
const BLESS: &str = "RIPPLECAST_BLESS=1 cargo test --workspace --lib upgrade::shapes";

/// What is wrong, with its cure.
fn compare(format: &str, version: impl Into<u32>, shapes: &Shapes) -> Option<String> {
    let name = format!("tests/shapes/{format}-{}.txt", version.into());
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(&name);
    let (now, kept) = (shapes.text(), std::fs::read_to_string(&path).unwrap_or(HEADING.into()));
    let only = |sign, own: &str, other: &str| -> String {
        let differs = |line: &&str| !line.starts_with('#') && other.lines().all(|it| it != *line);
        own.lines().filter(differs).flat_map(|line| [sign, line, "\n"]).collect()
    };
    let changes = only("- ", &kept, &now) + &only("+ ", &now, &kept);
    if changes.is_empty() {
        return None;
    }
    let cure = match (kept.starts_with(HEADING), std::env::var_os("RIPPLECAST_BLESS")) {
        (true, Some(_)) => {
            return std::fs::write(path, format!("{HEADING}{now}")).err().map(|it| it.to_string());
        }
        (true, None) => "No release has this version yet, so just run",
        (false, _) => {
            "A release has this version. Raise it, as \"Changing a format\" in crates/server/README.md says, and run"
        }
    };
    Some(format!("{name} differs:\n{changes}{cure} `{BLESS}`\n"))
}

#[tokio::test(flavor = "multi_thread")]
async fn what_another_release_reads_has_not_changed() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(Config::embedded(folder.path().join("data"))).await.unwrap();
    let mut protocol = server.net.shapes();
    server.stop().await;
    ripplecast_control::add_stored_shapes(&mut protocol);
    protocol.add::<ripplecast_store::Seal>("a trace's seal");
    protocol.add::<ripplecast_store::RankManifest>("a rank's manifest");
    protocol.add::<ripplecast_trace::RankDeclaration>("a rank's declaration");
    let [(graphs, graph), (runs, run)] = [build::shapes(), run::shapes()];
    let wrong = [
        compare("protocol", PROTOCOL, &protocol),
        compare("graphs", graphs, &graph),
        compare("runs", runs, &run),
    ];
    let wrong = String::from_iter(wrong.into_iter().flatten());
    assert!(wrong.is_empty(), "{wrong}");
}
