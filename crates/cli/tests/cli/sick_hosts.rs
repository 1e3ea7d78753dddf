//! `nodes` and `diagnose` exclude a host by its real name, and only if the fault follows it.

use serde_json::{Value, json};

use crate::lockstep::{import, model};
use crate::support::Site;

/// A job on eight nodes, one of which is 60% slower in all its work.
fn job(site: &Site, name: &str, slow_node: u32, host: impl Fn(u32) -> String) {
    let pace = |rank| if rank / 4 == slow_node { 1.6 } else { 1. };
    import(site, name, [32, 12], |rank| host(rank / 4), |rank, step| model(step, pace(rank)));
}

fn excluded(site: &Site, line: &str) -> Value {
    site.json(line)["exclude"].clone()
}

#[test]
fn hosts_that_held_the_heavy_ranks_stay_and_a_sick_one_goes() {
    let site = Site::embedded();
    for (number, heavy) in ["twice", "once", "twice", "other"].into_iter().enumerate() {
        let host = |node| if node == 3 { heavy.to_owned() } else { format!("cn{number}{node}") };
        job(&site, &format!("heavy{number}"), 3, host);
    }
    assert_eq!(excluded(&site, "nodes"), json!([]));
    for place in [1, 5] {
        let host = |node| if node == place { "sick".to_owned() } else { format!("cn0{node}") };
        job(&site, &format!("sick{place}"), place, host);
    }
    assert_eq!(excluded(&site, "nodes"), json!(["sick"]));
}

#[test]
fn heavy_ranks_that_reach_into_the_next_node_exclude_no_host() {
    let site = Site::embedded();
    let work = |rank, step| model(step, if (12..18).contains(&rank) { 1.6 } else { 1. });
    import(&site, "job", [32, 12], |rank| format!("cn{}", rank / 4), work);
    assert_eq!(excluded(&site, "diagnose job"), json!([]));
}

#[test]
fn a_name_is_cut_only_where_the_rest_is_a_domain() {
    let names =
        [("10.0.3.#", "10.0.3.5"), ("cn#.lab", "cn5"), ("big.rack#.node0", "big.rack5.node0")];
    for (pattern, sick) in names {
        let site = Site::embedded();
        for name in ["a", "b"] {
            job(&site, name, 5, |node| pattern.replace('#', &node.to_string()));
        }
        for line in ["diagnose a", "nodes"] {
            assert_eq!(excluded(&site, line), json!([sick]), "{line}");
        }
    }
}

#[test]
fn hosts_are_told_apart_by_domains_and_not_by_case_or_numbers() {
    for (patterns, sick) in [
        (["cn#.alpha", "cn#.beta"], json!([])),
        (["cn#.alpha", "cn#"], json!(["cn5"])),
        (["cn#.lab", "cn#.lab.example.org"], json!(["cn5"])),
        (["cn#.lab", "cn#.lab2"], json!([])),
        (["NID#", "nid#"], json!(["nid5"])),
        (["#", "#"], json!([])),
    ] {
        let site = Site::embedded();
        for (name, pattern) in ["a", "b"].into_iter().zip(patterns) {
            job(&site, name, 5, |node| pattern.replace('#', &node.to_string()));
        }
        assert_eq!(excluded(&site, "nodes"), sick, "{patterns:?}");
        assert_eq!(excluded(&site, "diagnose a") == json!([]), patterns[0] == "#");
    }
}

#[test]
fn neither_a_long_start_up_nor_jobs_of_one_node_clear_a_host() {
    let site = Site::embedded();
    for name in ["a", "b", "c"] {
        import(
            &site,
            name,
            [32, 24],
            |rank| format!("cn{}", rank / 4),
            |rank, step| {
                let pace = if rank / 4 == 5 { 1.5 } else { 1. };
                if step > 1 {
                    model(step, pace)
                } else {
                    vec![(None, "compute", "init", 1_000. * pace)]
                }
            },
        );
    }
    assert_eq!(excluded(&site, "diagnose a"), json!(["cn5"]));
    for name in ["d", "e", "f"] {
        import(&site, name, [4, 12], |_| "cn5".to_owned(), |_, step| model(step, 1.5));
    }
    assert_eq!(excluded(&site, "nodes"), json!(["cn5"]));
    for name in ["g", "h", "i"] {
        job(&site, name, u32::MAX, |node| format!("cn{node}"));
    }
    assert_eq!(excluded(&site, "nodes"), json!([]));
}

#[test]
fn a_clean_answer_says_what_was_not_looked_at() {
    let site = Site::embedded();
    job(&site, "sound", u32::MAX, |node| format!("cn{node}"));
    assert!(site.json("nodes")["answer"].as_str().unwrap().contains("links were not looked at"));
}

#[test]
fn earlier_sound_jobs_do_not_clear_a_host_that_turns_slow() {
    let site = Site::embedded();
    for (number, ranks) in [32, 32, 32, 32, 24, 24, 24].into_iter().enumerate() {
        let is_slow = |rank, step| ranks == 24 && rank / 4 == 1 && step > 10;
        let work = |rank, step| model(step, if is_slow(rank, step) { 1.5 } else { 1. });
        import(&site, &format!("j{number}"), [ranks, 30], |rank| format!("cn{}", rank / 4), work);
    }
    assert_eq!(excluded(&site, "nodes"), json!(["cn1"]));
}

#[test]
fn two_hosts_that_turn_slow_with_the_same_ranks_are_sick_unless_at_one_step() {
    for (shift, sick) in [(1, json!(["cn0", "cn1"])), (0, json!([]))] {
        let site = Site::embedded();
        for job in 0..6 {
            let host = |rank| format!("cn{}", if rank < 4 { job % 2 } else { 2 + rank / 4 });
            let is_slow = |rank, step| rank < 4 && step > 10 + shift * job;
            let work = |rank, step| model(step, if is_slow(rank, step) { 1.5 } else { 1. });
            import(&site, &format!("j{job}"), [16, 40], host, work);
        }
        assert_eq!(excluded(&site, "nodes"), sick);
    }
}

#[test]
fn a_host_is_charged_with_a_write_that_stalls_and_not_with_the_only_one() {
    for (usual_ms, jobs_hurt) in [(None, 0), (Some(1.), 1)] {
        let site = Site::embedded();
        let work = |rank, step| {
            let ms = if (rank, step) == (0, 40) { Some(200.) } else { usual_ms };
            let write = ms.map(|ms| (Some(step), "MPI_File_write", "result", ms));
            model(step, 1.).into_iter().chain(write).collect()
        };
        import(&site, "job", [16, 40], |rank| format!("cn{}", rank / 4), work);
        assert_eq!(site.json("nodes")["nodes"][0]["jobs_hurt"], jobs_hurt);
    }
}

#[test]
fn sick_neighbours_do_not_excuse_each_other_as_the_job_moves_over_them() {
    for (follows_hosts, sick) in [(1, json!(["cn6", "cn7", "cn8"])), (0, json!([]))] {
        let site = Site::embedded();
        for job in 0..3 {
            let is_slow = |rank| (6..=8).contains(&(rank / 4 + follows_hosts * job));
            let work = |rank, step| model(step, if is_slow(rank) { 1.5 } else { 1. });
            import(
                &site,
                &format!("j{job}"),
                [48, 20],
                |rank| format!("cn{}", rank / 4 + job),
                work,
            );
        }
        let mut found = excluded(&site, "nodes");
        found.as_array_mut().unwrap().sort_by_key(Value::to_string);
        assert_eq!(found, sick);
    }
}

#[test]
fn a_partial_job_is_said_to_be_so() {
    let site = Site::embedded();
    job(&site, "whole", 5, |node| format!("cn{node}"));
    assert!(!site.text("nodes").contains("partial"));
    site.text("delete whole");
    let table = std::fs::read(site.path("job.csv")).unwrap();
    std::fs::write(site.path("job.csv"), &table[..table.len() - 400]).unwrap();
    site.text("import job.csv --name cut --partial");
    assert!(site.text("nodes").contains("partial"));
}

#[test]
fn a_sick_host_that_had_the_heavy_ranks_does_not_condemn_its_neighbour() {
    let site = Site::embedded();
    for job in 0..4 {
        let node = |rank| rank / 4 + job % 2;
        let faults = |rank| i32::from((16..28).contains(&rank)) + i32::from(node(rank) == 7);
        let work = |rank, step| model(step, 1.5f64.powi(faults(rank)));
        import(&site, &format!("j{job}"), [64, 24], |rank| format!("cn{}", node(rank)), work);
    }
    assert_eq!(excluded(&site, "nodes"), json!(["cn7"]));
}
