//! Packs a report's data, and the modules and styles of the pages that draw it, into one file.

use std::collections::BTreeMap;
use std::fmt::Write;

use ripplecast_api::segment;
use serde_json::{Value, json};

use crate::web::pages::text_of;

const ENTRY: &str = "report.js";
/// It reaches no server, and no script can turn text into markup.
const POLICY: &str = "default-src 'none'; script-src 'unsafe-inline' data:; style-src 'unsafe-inline'; \
                      base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; \
                      trusted-types 'none'";

/// `sentences` are for a viewer that runs no scripts.
pub(super) fn html(title: &str, sentences: &[&str], data: &Value) -> String {
    let (title, styles) = (escaped(title), ["theme.css", "style.css"].map(text_of).concat());
    let mut plain = format!("<h1>{title}</h1>");
    sentences.iter().for_each(|text| _ = write!(plain, "<p>{}</p>", escaped(text)));
    let (imports, data) = (in_script(&json!({ "imports": modules() })), in_script(data));
    format!(
        r#"<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="{POLICY}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>{title} · Ripplecast</title>
<style>{styles}</style>
</head>
<body>
<main>{plain}<p class="faint">The charts need JavaScript. Save this file, and open it in a browser.</p></main>
<script type="application/json" id="data">{data}</script>
<script type="importmap">{imports}</script>
<script type="module">import '{ENTRY}';</script>
</body>
</html>
"#
    )
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

/// Only a `<` can end a script element, and JSON has one only inside a string.
fn in_script(value: &Value) -> String {
    value.to_string().replace('<', r"\u003c")
}

/// The entry and all that it imports, as `data:` addresses by path. Such an address has no folder,
/// so each relative import becomes a path in the import map.
fn modules() -> BTreeMap<String, String> {
    let (mut addresses, mut wanted) = (BTreeMap::new(), vec![ENTRY.to_owned()]);
    while let Some(path) = wanted.pop() {
        if addresses.contains_key(&path) {
            continue;
        }
        let mut source = String::new();
        for line in text_of(&path).lines() {
            match line.strip_suffix("';").and_then(|start| start.rsplit_once(" from '")) {
                Some((names, relative)) if names.starts_with("import ") => {
                    let imported = resolve(&path, relative);
                    _ = writeln!(source, "{names} from '{imported}';");
                    wanted.push(imported);
                }
                _ => _ = writeln!(source, "{line}"),
            }
        }
        addresses.insert(path, format!("data:text/javascript,{}", segment(&source)));
    }
    addresses
}

fn resolve(importer: &str, relative: &str) -> String {
    let mut parts = Vec::from_iter(importer.split('/'));
    parts.pop();
    for part in relative.split('/') {
        match part {
            "." => {}
            ".." => _ = parts.pop(),
            name => parts.push(name),
        }
    }
    parts.join("/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_has_the_charts_and_nothing_that_calls_a_server() {
        let modules = modules();
        assert!(modules.contains_key("charts/plot.js") && !modules.contains_key("api.js"));
    }
}
