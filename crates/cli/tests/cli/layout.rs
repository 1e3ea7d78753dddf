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
        ("a b --ranks 4294967295", "ask for fewer"),
    ] {
        let error = site.error(&format!("layout {arguments}"));
        assert!(error.contains(cause), "{arguments}: {error}");
    }
}

/// Work in a region, or with the op of a file call, in microseconds. The ranks of a communicator then sum.
type Work = (&'static str, &'static str, i64, u32);

/// A job of four ranks a node, whose ranks each do as many pieces of work in a step and then all meet.
/// Gives the time of its steps in nanoseconds.
fn import_job(
    site: &Site,
    name: &str,
    ranks: i64,
    steps: i64,
    work: impl Fn(i64, i64) -> Vec<Work>,
) -> i64 {
    const START_UP_US: i64 = 5_000_000;
    let mut rows = Vec::from_iter(
        (0..ranks).map(|rank| format!("{rank},{},,compute,read,0,{START_UP_US}000,0,\n", rank / 4)),
    );
    let mut clocks_us = vec![START_UP_US; ranks as usize];
    for step in 0..steps {
        let all = Vec::from_iter((0..ranks).map(|rank| work(rank, step)));
        for turn in 0..=all[0].len() {
            let each = Vec::from_iter(
                all.iter().map(|own| *own.get(turn).unwrap_or(&("compute", "couple", 1, 0))),
            );
            let ends_us = Vec::from_iter(clocks_us.iter().zip(&each).map(|(us, own)| us + own.2));
            for (rank, &(op, region, _, comm)) in each.iter().enumerate() {
                let members = each.iter().zip(&ends_us).filter(|own| own.0.3 == comm);
                let last_us = members.map(|own| own.1).max().unwrap() + 5;
                let (from_us, to_us) = (clocks_us[rank], ends_us[rank]);
                let (rows, lead) = (&mut rows[rank], format!("{rank},{},{step}", rank / 4));
                writeln!(rows, "{lead},{op},{region},{from_us}000,{to_us}000,0,").unwrap();
                writeln!(rows, "{lead},allreduce,{region}/sum,{to_us}000,{last_us}000,{comm},8")
                    .unwrap();
                clocks_us[rank] = last_us;
            }
        }
    }
    let table = format!("rank,node,step,op,region,start_ns,end_ns,comm,bytes\n{}", rows.concat());
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json(&format!("import t.csv --name {name}"));
    1000 * (clocks_us[0] - START_UP_US)
}

/// Records two splits, each with its number of steps, and checks the prediction of a third.
fn predicts<const N: usize>(
    recorded: [([i64; N], i64); 2],
    wanted: [i64; N],
    work: impl Fn([i64; N], i64, i64) -> Vec<Work>,
) -> Value {
    let site = Site::embedded();
    let import = |name, split: [i64; N], steps| {
        import_job(&site, name, split.iter().sum(), steps, |rank, step| work(split, rank, step))
    };
    import("a", recorded[0].0, recorded[0].1);
    import("b", recorded[1].0, recorded[1].1);
    let true_ns = import("truth", wanted, recorded[0].1);
    let reply = site
        .json(&format!("layout a b --split {}", wanted.map(|ranks| ranks.to_string()).join(",")));
    assert!(
        (int(&reply["total_ns"]) - 5_000_000_000 - true_ns).abs() < true_ns / 100,
        "{true_ns}: {reply}"
    );
    reply
}

/// The first model's work is given, and the second has 40 ms.
fn beside_ice(
    [first, ice]: [i64; 2],
    rank: i64,
    own: (&'static str, &'static str, i64),
) -> Vec<Work> {
    vec![if rank < first { (own.0, own.1, own.2, 1) } else { ("compute", "ice", 40_000 / ice, 2) }]
}

#[test]
fn a_long_first_step_counts_once_and_start_up_is_no_step() {
    let reply = predicts([([4, 8], 40), ([10, 2], 5)], [8, 4], |split, rank, step| {
        let first_us = if step == 0 { 300_000 } else { 0 };
        beside_ice(split, rank, ("compute", "ocean", 80_000 / split[0] + first_us))
    });
    assert!(reply["answer"].as_str().unwrap().contains("would take 700."), "{reply}");
}

#[test]
fn file_calls_scale_too() {
    predicts([([2, 10], STEPS), ([8, 4], STEPS)], [4, 8], |split, rank, _| {
        beside_ice(split, rank, ("MPI_File_write_at", "output", 80_000 / split[0]))
    });
}

#[test]
fn a_slow_node_in_either_recording_is_taken_out_and_named() {
    let splits = [([8, 8], STEPS), ([20, 4], STEPS)];
    for (slow, _) in splits {
        let reply = predicts(splits, [16, 8], |split, rank, _| {
            let percent = if split == slow && rank / 4 == 1 { 160 } else { 100 };
            beside_ice(split, rank, ("compute", "ocean", 1_600 * percent / split[0]))
        });
        assert!(reply["notes"][0].as_str().unwrap().contains("60% longer"), "{reply}");
    }
}

#[test]
fn a_stall_in_the_replayed_recording_keeps_its_length() {
    predicts([([4, 8], STEPS), ([10, 2], STEPS)], [2, 10], |split, rank, step| {
        let stall_us = if (rank, step) == (1, 5) { 200_000 } else { 0 };
        beside_ice(split, rank, ("compute", "ocean", 80_000 / split[0] + stall_us))
    });
}

#[test]
fn a_model_on_the_ranks_of_two_others_scales_with_their_sum() {
    for air_us in [60_000, 600_000] {
        predicts([([8, 8], STEPS), ([16, 4], STEPS)], [12, 4], |split, rank, _| {
            let mut all = beside_ice(split, rank, ("compute", "land", 120_000 / split[0]));
            all.push(("compute", "air", air_us / (split[0] + split[1]), 0));
            all
        });
    }
}

#[test]
fn models_with_one_library_are_known_by_their_communicators() {
    predicts([([2, 4], STEPS), ([5, 1], STEPS)], [4, 2], |split, rank, _| {
        beside_ice(split, rank, ("compute", "ice", 120_000 / split[0]))
    });
}

#[test]
fn the_rows_of_a_grid_are_one_model() {
    let reply = predicts([([4], STEPS), ([12], STEPS)], [6], |[ranks], rank, _| {
        vec![("compute", "ocean", 120_000 / ranks, 1 + (rank % 2) as u32)]
    });
    assert_eq!(reply["components"].as_array().unwrap().len(), 1);
}

#[test]
fn a_model_whose_work_has_another_name_on_one_rank_is_paired() {
    predicts([([1, 2], STEPS), ([3, 3], STEPS)], [2, 3], |split, rank, _| {
        let region = if split[0] == 1 { "before_forces" } else { "before_transpose" };
        beside_ice(split, rank, ("compute", region, 90_000 / split[0]))
    });
}

/// The first model's ranks have `percent(place, count, step)` of an even share of 160 ms.
fn with_load(
    recorded: [([i64; 2], i64); 2],
    wanted: [i64; 2],
    percent: impl Fn(i64, i64, i64) -> i64,
) -> Value {
    predicts(recorded, wanted, |split, rank, step| {
        let us = 1_600 * percent(rank, split[0], step) / split[0];
        beside_ice(split, rank, ("compute", "ocean", us))
    })
}

#[test]
fn a_load_that_moves_is_shared_like_other_work() {
    for (every, steps) in [(1, 30), (5, 12)] {
        with_load([([8, 8], 30), ([16, 12], steps)], [32, 16], |place, count, step| {
            if step % every == 0 && 8 * place / count == 3 * step % 8 { 300 } else { 100 }
        });
    }
}

#[test]
fn a_duty_of_one_rank_keeps_its_length() {
    with_load([([8, 8], 30), ([16, 12], 12)], [32, 16], |place, count, step| {
        100 + if place == 0 && step % 5 == 0 { 25 * count } else { 0 }
    });
}

#[test]
fn a_heavy_part_that_fills_a_node_in_one_recording_is_work() {
    let (small, large) = (([8, 8], STEPS), ([16, 4], STEPS));
    for recorded in [[small, large], [large, small]] {
        with_load(recorded, [20, 4], |place, count, _| if 4 * place < count { 160 } else { 100 });
    }
}

/// Two truths give the same recordings. The range must hold each one's time for a split, and a note must name the other.
fn holds_both(
    recorded: [([i64; 2], i64); 2],
    wanted: [i64; 2],
    words: &str,
    work: impl Fn(bool, [i64; 2], i64, i64) -> Vec<Work>,
) {
    let site = Site::embedded();
    let import = |name: &str, truth, (split, steps): ([i64; 2], i64)| {
        import_job(&site, name, split.iter().sum(), steps, |rank, step| {
            work(truth, split, rank, step)
        })
    };
    let [one, other] = [false, true].map(|truth| {
        let jobs = [recorded[0], recorded[1], (wanted, recorded[0].1)];
        [0, 1, 2].map(|at| import(&format!("{truth}{at}"), truth, jobs[at]))
    });
    assert!(one[..2] == other[..2] && (one[2] - other[2]).abs() > one[2] / 20, "{one:?} {other:?}");
    let reply = site.json(&format!("layout true0 true1 --split {},{}", wanted[0], wanted[1]));
    let [least, most] = [0, 1].map(|end| int(&reply["range"]["total_ns"][end]) - 5_000_000_000);
    for ns in [one[2], other[2]] {
        assert!(least <= ns + ns / 100 && ns - ns / 100 <= most, "{ns}: {reply}");
    }
    assert!(reply["notes"].to_string().contains(words), "{reply}");
}

#[test]
fn nodes_that_are_slow_in_all_recordings_get_both_readings() {
    let recorded = [([8, 4], STEPS), ([16, 8], STEPS)];
    holds_both(recorded, [12, 8], "were slow instead", |is_work, split, rank, _| {
        let is_heavy = (is_work || split[0] != 12) && 2 * rank < split[0];
        let us = if is_heavy { 240_000 } else { 160_000 } / split[0];
        beside_ice(split, rank, ("compute", "ocean", us))
    });
}

#[test]
fn a_delay_in_a_step_that_one_recording_lacks_gets_both_readings() {
    holds_both(
        [([8, 8], STEPS), ([16, 8], 4)],
        [32, 16],
        "Read the other way",
        |is_work, split, rank, step| {
            let late_us = if is_work { 800_000 / split[0] } else { 100_000 };
            let us = 160_000 / split[0] + if (rank, step) == (1, 7) { late_us } else { 0 };
            beside_ice(split, rank, ("compute", "ocean", us))
        },
    );
}

#[test]
fn a_library_in_recordings_of_one_proportion_gets_both_readings() {
    let recorded = [([4, 4], STEPS), ([8, 8], STEPS)];
    holds_both(recorded, [12, 4], "their own work in solve", |is_shared, split, rank, _| {
        let own = split[usize::from(rank >= split[0])];
        let us = if is_shared { 240_000 / (split[0] + split[1]) } else { 120_000 / own };
        [
            beside_ice(split, rank, ("compute", "ocean", 120_000 / split[0])),
            vec![("compute", "solve", us, 0)],
        ]
        .concat()
    });
}

#[test]
fn each_models_own_solver_scales_with_its_own_ranks() {
    for second in [[16, 16], [14, 16]] {
        predicts([([8, 8], STEPS), (second, STEPS)], [20, 12], |split, rank, _| {
            let model = usize::from(rank >= split[0]);
            let solve =
                ("compute", "solve", [40_000, 37_000][model] / split[model], 1 + model as u32);
            [beside_ice(split, rank, ("compute", "ocean", 80_000 / split[0])), vec![solve]].concat()
        });
    }
}

#[test]
fn a_models_groups_for_output_are_no_models() {
    let reply = predicts([([8, 4], STEPS), ([16, 8], STEPS)], [12, 6], |split, rank, _| {
        let is_air = rank < split[0];
        let (region, comm) =
            if is_air { ("air/output", 3 + 3 * rank / split[0]) } else { ("ice", 2) };
        let output = vec![("compute", region, 10, comm as u32)];
        [beside_ice(split, rank, ("compute", "air", 120_000 / split[0])), output].concat()
    });
    assert!(reply["notes"].to_string().contains("taken for one model"), "{reply}");
}

#[test]
fn like_models_of_equal_sizes_are_known_by_their_times() {
    predicts([([3, 4], STEPS), ([4, 3], STEPS)], [6, 2], |split, rank, _| {
        beside_ice(split, rank, ("compute", "ice", 30_000 / split[0]))
    });
    predicts([([4, 4], STEPS), ([8, 8], STEPS)], [12, 4], |split, rank, _| {
        beside_ice(split, rank, ("compute", "ice", 120_000 / split[0]))
    });
}

#[test]
fn another_model_does_not_stand_in_for_one() {
    let site = Site::embedded();
    for (name, ranks) in [("air", 4), ("ocean", 8)] {
        let work = |rank, _| beside_ice([ranks; 2], rank, ("compute", name, 9_000));
        import_job(&site, name, 2 * ranks, STEPS, work);
    }
    assert!(site.error("layout air ocean").contains("give recordings of one job"));
}

#[test]
fn a_checkpoint_that_was_quicker_on_another_day_is_no_shared_work() {
    with_load([([12, 8], STEPS), ([16, 12], STEPS)], [32, 16], |place, count, step| {
        let write = if count == 16 { 51 } else { 60 } * count;
        100 + if place == 0 && step % 4 == 0 { write } else { 0 }
    });
}

#[test]
fn a_patch_narrower_than_a_ranks_share_gets_both_readings() {
    let recorded = [([4, 8], STEPS), ([8, 4], STEPS)];
    holds_both(recorded, [32, 16], "Read the other way", |is_work, split, rank, step| {
        let heavy = if is_work { (split[0] / 8).max(1) } else { 1 };
        let us = if rank < heavy && step % 3 == 0 { 60_000 / heavy } else { 0 };
        beside_ice(split, rank, ("compute", "ocean", 160_000 / split[0] + us))
    });
}

#[test]
fn only_a_part_as_wide_shows_that_slow_nodes_have_more_work() {
    let verdict = |second: i64, percent: fn(i64, i64) -> i64| {
        let site = Site::embedded();
        for (name, split) in [("a", [8, 8]), ("b", [second, 4])] {
            import_job(&site, name, split[0] + split[1], STEPS, |rank, _| {
                let us = 1_600 * percent(rank, split[0]) / split[0];
                beside_ice(split, rank, ("compute", "ocean", us))
            });
        }
        site.json("layout a b")["notes"][0].as_str().unwrap().contains("as a fault")
    };
    let with_duty = |place, count| {
        (100 + if place == 0 { 2 * count } else { 0 })
            * if count == 8 && place >= 4 { 17 } else { 10 }
            / 10
    };
    assert!(verdict(24, with_duty));
    assert!(!verdict(15, |place, count| 100 + 30 * (count - 2 * place).clamp(0, 2)));
}

#[test]
fn a_slow_node_makes_no_second_model_of_a_pool() {
    predicts([([8, 4], STEPS), ([16, 8], STEPS)], [12, 6], |split, rank, _| {
        let us = 120_000 / split[0] * if split[0] == 8 && rank / 4 == 1 { 2 } else { 1 };
        let mut all = beside_ice(split, rank, ("compute", "ocean", us));
        all[0].3 = if rank < split[0] { 3 + (2 * rank / split[0]) as u32 } else { 2 };
        all
    });
}

#[test]
fn nests_that_have_a_communicator_together_are_two_models() {
    predicts(
        [([4, 8, 2], STEPS), ([8, 16, 2], STEPS)],
        [12, 6, 2],
        |[outer, inner, _], rank, _| {
            let (region, us, comm) = match rank {
                _ if rank < outer => ("nest", 120_000 / outer, 1),
                _ if rank < outer + inner => ("nest", 72_000 / inner, 2),
                _ => ("output", 100, 3),
            };
            vec![("compute", region, us, comm), ("compute", region, 1, comm.max(2) + 2)]
        },
    );
}
