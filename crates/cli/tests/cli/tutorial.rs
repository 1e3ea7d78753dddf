//! Runs the tutorial's commands, and follows the links of all documents.

use std::path::{Path, PathBuf};

use crate::support::Site;

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");

#[test]
fn the_tutorials_commands_find_its_stall() {
    let site = Site::embedded();
    let blocks = TUTORIAL.split("```sh").skip(1).map(|rest| rest.split("```").next().unwrap());
    let lines = blocks.flat_map(str::lines).filter_map(|line| line.strip_prefix("ripplecast "));
    let mut origins = Vec::new();
    for line in lines {
        let reply = site.json(line);
        match line.split(' ').next() {
            Some("diagnose") => {
                assert!(reply["answer"].as_str().unwrap().starts_with("Rank 100 "), "{reply}");
                // The ocean's own uneven load costs more than the stall.
                let findings = reply["findings"].as_array().unwrap().iter();
                let faults = findings.filter(|it| it["kind"] != "imbalance");
                origins.extend(faults.take(1).map(|it| it["ranks"][0].clone()));
            }
            Some("why") => origins.push(reply["origin"]["rank"].clone()),
            _ => {}
        }
    }
    assert_eq!(origins, [100; 3]);
    assert!(site.path("stall.pftrace").exists());
}

fn has_heading(page: &Path, anchor: &str) -> bool {
    let text = std::fs::read_to_string(page).unwrap();
    text.lines().filter(|line| line.starts_with('#')).any(|line| {
        let title = line.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        title.replace(|it: char| !it.is_alphanumeric() && !"-_".contains(it), "") == anchor
    })
}

#[test]
fn every_link_in_the_manual_leads_somewhere() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let listed = |folder: PathBuf| folder.read_dir().unwrap().map(|it| it.unwrap().path());
    let pages = [root.clone(), root.join("docs")]
        .into_iter()
        .chain(listed(root.join("crates")))
        .flat_map(listed);
    let mut broken = Vec::new();
    for page in pages.filter(|it| it.extension().is_some_and(|end| end == "md")) {
        let text = std::fs::read_to_string(&page).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            if !target.exists() || !anchor.is_empty() && !has_heading(&target, anchor) {
                broken.push(format!("{}: {link}", page.strip_prefix(&root).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}
