//! `layout` finds a coupled job's components, and the split in which the job is really quickest.

use std::fmt::Write;

use serde_json::Value;

use crate::support::{Site, int};

const STEPS: i64 = 12;

/// A model's name, and the serial and the parallel part of its step in microseconds.
type Model = (&'static str, i64, i64);

const MODELS: [Model; 3] =
    [("ocean", 1_000, 120_000), ("air", 2_000, 50_000), ("ice", 200, 12_000)];

/// The ocean runs beside the air and the ice, which take turns. All meet at the end of a step.
fn step_us(split: &[i64; 3]) -> ([i64; 3], i64) {
    let own: [i64; 3] = std::array::from_fn(|at| MODELS[at].1 + MODELS[at].2 / split[at]);
    (own, own[0].max(own[1] + 5 + own[2]) + 5)
}

fn import(site: &Site, name: &str, split: [i64; 3], steps: i64) {
    let ((own_us, step_us), mut rank) = (step_us(&split), 0);
    let mut table = "rank,step,op,region,start_ns,end_ns,comm,bytes\n".to_owned();
    for (model, &count) in split.iter().enumerate() {
        for _ in 0..count {
            for step in 0..steps {
                let mut now_us = step * step_us;
                let mut row = |op: &str, region: &str, comm: u32, to_us: i64| {
                    let (from_us, to_us) = (now_us, step * step_us + to_us);
                    now_us = to_us;
                    writeln!(table, "{rank},{step},{op},{region},{from_us}000,{to_us}000,{comm},8")
                        .unwrap();
                };
                let (region, handed_us) = (format!("main/{}/step", MODELS[model].0), own_us[1] + 5);
                if model == 2 {
                    row("allreduce", "main/hand_over", 1, handed_us);
                }
                row("compute", &region, 0, own_us[model] + handed_us * i64::from(model == 2));
                if model == 1 {
                    row("allreduce", "main/hand_over", 1, handed_us);
                }
                row("allreduce", "main/couple", 0, step_us);
            }
            rank += 1;
        }
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json(&format!("import t.csv --name {name}"));
}

fn recorded(site: Site) -> Site {
    import(&site, "a", [8, 8, 4], STEPS);
    import(&site, "b", [16, 5, 2], 2 * STEPS);
    site
}

fn split_of(reply: &Value) -> [i64; 3] {
    std::array::from_fn(|at| int(&reply["components"][at]["ranks"]))
}

fn width(reply: &Value) -> f64 {
    let [least, most] = [0, 1].map(|end| int(&reply["range"]["total_ns"][end]));
    assert!((least..=most).contains(&int(&reply["total_ns"])), "{reply}");
    (most - least) as f64 / int(&reply["total_ns"]) as f64
}

#[test]
fn the_best_split_of_models_that_partly_take_turns_is_found_on_a_cluster() {
    let site = recorded(Site::cluster(3));
    for ranks in [20, 64, 300] {
        let reply = site.json(&format!("layout a b --ranks {ranks}"));
        let all = (1..ranks).flat_map(|a| (1..ranks - a).map(move |b| [a, b, ranks - a - b]));
        let (best_us, true_us) =
            (all.map(|it| step_us(&it).1).min().unwrap(), step_us(&split_of(&reply)).1);
        assert!(
            split_of(&reply).iter().sum::<i64>() == ranks && 100 * true_us <= 101 * best_us,
            "{reply}"
        );
        assert!(
            (int(&reply["total_ns"]) - 1000 * STEPS * true_us).abs() < 10 * STEPS * true_us,
            "{reply}"
        );
        let names = [0, 1, 2].map(|at| reply["components"][at]["name"].as_str().unwrap());
        assert_eq!(names, MODELS.map(|model| model.0));
        let words = reply["scenario"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        let run = site.json(&format!("run a --fresh {}", Vec::from_iter(words).join(" ")));
        assert_eq!(run["total_ns"], reply["total_ns"]);
    }
}

#[test]
fn the_range_widens_outside_the_recorded_sizes_until_that_split_is_recorded() {
    let site = recorded(Site::embedded());
    let replies = ["8,8,4", "24,12,6", "64,32,16"]
        .map(|split| site.json(&format!("layout a b --split {split}")));
    let widths = replies.each_ref().map(width);
    assert!(widths[0] < 0.01 && widths.is_sorted_by(|a, b| a < b), "{widths:?}");
    assert!(replies[0]["to_record"].is_null());
    assert_eq!(replies[2]["to_record"], serde_json::json!([64, 32, 16]));
    import(&site, "c", [64, 32, 16], 4);
    assert!(width(&site.json("layout a b c --split 64,32,16")) < 0.01);
}

#[test]
fn what_cannot_be_split_is_refused_with_the_components() {
    let site = recorded(Site::embedded());
    site.json("generate ring --name ring --ranks 8 --steps 4");
    for (arguments, cause) in [
        ("a", "ocean (8 ranks), air (8 ranks), ice (4 ranks)"),
        ("a a", "do not show how those scale"),
        ("a ring", "give recordings of one job"),
        ("a b --split 8,4", "one number of ranks for each"),
        ("a b --split 8,4,0", "one number of ranks for each"),
        ("a b --split 8,4,1 --ranks 12", "13 ranks, not 12"),
        ("a b --ranks 2", "need 3 ranks"),
    ] {
        let error = site.error(&format!("layout {arguments}"));
        assert!(error.contains(cause), "{arguments}: {error}");
    }
}
