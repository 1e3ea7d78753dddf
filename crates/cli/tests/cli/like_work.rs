//! `diff` compares the same work, whatever its steps, its regions' names and the runs' lengths.

use serde_json::{Value, json};

use crate::lockstep::{OUTPUT, Piece, import, model};
use crate::support::{Site, int};

fn host(rank: u32) -> String {
    format!("cn{}", rank / 4)
}

fn assert_change(diff: &Value, ratio: f64) {
    let percent = diff["change_percent"].as_f64().unwrap();
    assert!((percent - 100. * (ratio - 1.)).abs() < 3., "{ratio}: {diff}");
}

fn first_text(diff: &Value) -> &str {
    diff["findings"][0]["text"].as_str().unwrap()
}

#[test]
fn a_coupled_job_is_compared_by_one_models_steps() {
    let site = Site::embedded();
    let coupled = |name: &str, air: u32, substeps: u32| {
        import(&site, name, [18, 24], host, |rank, round| match rank < air {
            true => {
                let ms = 200. / f64::from(air);
                (0..substeps)
                    .map(|it| (Some(substeps * round + it), "compute", "air", ms))
                    .collect()
            }
            false => vec![(Some(round), "compute", "sea", 1_000. / f64::from(18 - air))],
        })
    };
    let before_ns = coupled("before", 10, 4);
    for (name, air, substeps) in [("moved", 8, 4), ("finer", 10, 8)] {
        let ratio = coupled(name, air, substeps) / before_ns;
        assert_change(&site.json(&format!("diff before {name}")), ratio);
        assert_change(&site.json(&format!("diff {name} before")), 1. / ratio);
    }
}

#[test]
fn steps_that_were_found_between_outputs_are_not_taken_for_the_same_work() {
    let site = Site::embedded();
    let unmarked = |name: &str, rounds: u32, every: u32| {
        let cycle = 3 * every + 4;
        import(&site, name, [4, rounds / every * cycle], host, |_, round| {
            match (round - 1) % cycle {
                at if at < 3 * every => {
                    vec![(None, "compute", ["dyn", "phys", "ice"][at as usize % 3], 20.)]
                }
                _ => vec![(None, "compute", OUTPUT, 25.)],
            }
        })
    };
    let ratio = unmarked("new", 48, 3) / unmarked("old", 48, 12);
    unmarked("longer", 96, 3);
    assert_change(&site.json("diff old new"), ratio);
    assert!(site.error("diff old longer --max-slowdown 5%").contains("--step-count"));
    site.text("restep old --name old-48 --step-region phys");
    site.text("restep longer --name longer-96 --step-region phys");
    // The last output follows the last of these steps.
    let step_ms = |steps: f64, outputs: f64| 60. + 100. * (outputs - 1.) / steps;
    assert_change(&site.json("diff old-48 longer-96"), step_ms(96., 32.) / step_ms(48., 4.));
}

#[test]
fn what_happens_once_weighs_no_more_in_a_shorter_run() {
    let site = Site::embedded();
    type Once = fn(u32, u32, u32) -> Option<Piece>;
    let cases: [Once; 4] = [
        |_, step, _| (step == 1).then_some((Some(step), "compute", "run/phys", 500.)),
        |_, step, last| {
            (step == last).then_some((Some(step), "MPI_File_write_at", "restart", 600.))
        },
        |rank, step, last| {
            ((rank, step) == (0, last)).then_some((Some(step), "compute", "save", 600.))
        },
        |rank, step, _| {
            ((rank, step) == (0, 1)).then_some((Some(step), "compute", "run/phys", 600.))
        },
    ];
    for (case, once) in cases.iter().enumerate() {
        for (name, steps, pace) in [("short", 24, 1.), ("long", 120, 1.), ("slower", 120, 1.1)] {
            import(&site, &format!("{name}{case}"), [8, steps], host, |rank, step| {
                model(step, pace).into_iter().chain(once(rank, step, steps)).collect()
            });
        }
        let same = site.json(&format!("diff long{case} short{case} --max-slowdown 1%"));
        assert_eq!(same["findings"], json!([]), "{same}");
        let slower = site.json(&format!("diff short{case} slower{case}"));
        assert_change(&slower, 1.1);
        assert!(20 * int(&slower["unexplained_ns"]).abs() < int(&slower["extra_ns"]), "{slower}");
    }
}

#[test]
fn a_renamed_region_hides_no_cause() {
    let site = Site::embedded();
    import(&site, "old", [32, 24], host, |_, step| model(step, 1.));
    for (name, regions) in
        [("outer", ["loop/dyn", "loop/phys"]), ("inner", ["run/dyn", "run/physics"])]
    {
        import(&site, name, [32, 24], host, |rank, step| {
            let pieces = model(step, if rank / 4 == 5 { 1.3 } else { 1. });
            pieces.iter().zip(regions).map(|(it, region)| (it.0, it.1, region, it.3)).collect()
        });
        for pair in [format!("old {name}"), format!("{name} old")] {
            let diff = site.json(&format!("diff {pair}"));
            let findings = diff["findings"].as_array().unwrap();
            assert!(findings.iter().all(|it| it["hosts"] == json!(["cn5"])), "{diff}");
            assert!(
                20 * int(&diff["unexplained_ns"]).abs() < int(&diff["extra_ns"]).abs(),
                "{diff}"
            );
        }
    }
}

#[test]
fn more_output_is_neither_slower_output_nor_a_stall() {
    let site = Site::embedded();
    let job = |name: &str, every: u32, output: &dyn Fn(u32) -> (&'static str, f64)| {
        import(&site, name, [16, 96], host, |rank, step| {
            let (op, ms) = output(rank);
            let output = (step % every == 0).then_some((Some(step), op, "history", ms));
            model(step, 1.).into_iter().chain(output).collect()
        })
    };
    for (name, every, ms) in [("old", 24, 200.), ("often", 4, 200.), ("slow", 24, 1_200.)] {
        job(name, every, &|_| ("MPI_File_write_at", ms));
    }
    let [often, slow] = ["often", "slow"].map(|new| site.json(&format!("diff old {new}")));
    assert!(first_text(&often).contains("made 500% more file calls"), "{often}");
    assert!(first_text(&slow).contains("took 500% longer"), "{slow}");
    for (name, every) in [("serial", 24), ("serial-often", 4)] {
        job(name, every, &|rank| ("compute", if rank == 0 { 200. } else { 0.1 }));
    }
    let serial = site.json("diff serial serial-often");
    let [finding] = &serial["findings"].as_array().unwrap()[..] else { panic!("{serial}") };
    assert_eq!(finding["cause"], "iterations", "{serial}");
    assert!(20 * int(&serial["unexplained_ns"]).abs() < int(&serial["extra_ns"]), "{serial}");
}

#[test]
fn rare_work_that_got_slower_counts_whatever_the_numbers_of_steps() {
    let site = Site::embedded();
    let cases = [("MPI_File_write", 10, 105), ("compute", 60, 101), ("MPI_File_write", 60, 400)];
    for (case, (op, every, most)) in cases.into_iter().enumerate() {
        for [old, new] in [[100, most], [most, 100]] {
            for (name, steps, ms) in [("old", old, 4_000.), ("new", new, 7_000.)] {
                import(&site, &format!("{name}{case}-{old}"), [8, steps], host, |_, step| {
                    let is_due = step % every == 0 && step <= 100;
                    let save = is_due.then_some((Some(step), op, "save", ms));
                    model(step, 1.).into_iter().chain(save).collect()
                });
            }
            let diff = site.json(&format!("diff old{case}-{old} new{case}-{old}"));
            let run_ms = |ms: f64| 50. * f64::from(most) + ms * f64::from(100 / every);
            assert_change(&diff, run_ms(7_000.) / run_ms(4_000.));
            assert!(
                ["save", "75% longer"].iter().all(|it| first_text(&diff).contains(it)),
                "{diff}"
            );
            assert!(20 * int(&diff["unexplained_ns"]).abs() < int(&diff["extra_ns"]), "{diff}");
        }
    }
}

#[test]
fn namesakes_under_parents_that_both_runs_have_are_other_work() {
    let site = Site::embedded();
    for (name, solve) in [("old", ("run/ice/solve", 10.)), ("new", ("run/chem/solve", 40.))] {
        import(&site, name, [8, 24], host, |_, step| {
            let regions = [("run/ice/melt", 10.), ("run/chem/mix", 10.), solve];
            regions.map(|(region, ms)| (Some(step), "compute", region, ms)).into()
        });
    }
    let diff = site.json("diff old new");
    assert!(first_text(&diff).contains("new work"), "{diff}");
}

#[test]
fn a_long_step_is_spread_by_what_it_took_however_its_work_lies() {
    let site = Site::embedded();
    // Each takes a rank, a step and the last step, and gives a region and its milliseconds.
    type Once = fn(u32, u32, u32) -> Option<(&'static str, f64)>;
    let cases: [Once; 6] = [
        |_, step, last| (step == last).then_some(("history", 200. + 10. * f64::from(last))),
        |rank, step, last| match step % 20 {
            10 => Some(("checkpoint", 2_000.)),
            _ => (rank == 0 && [1, last].contains(&step)).then_some(("io", 3_000.)),
        },
        |rank, step, _| (step == 1).then_some((if rank < 8 { "sea" } else { "ice" }, 3_000.)),
        |_, step, _| (step == 1).then_some(("run/dyn", 3_000.)),
        |rank, step, last| {
            [1, last].contains(&step).then_some(("io", if rank == 0 { 3_000. } else { 0.1 }))
        },
        |_, step, last| (step == last).then_some(("history", 10. * f64::from(last))),
    ];
    for (case, once) in cases.iter().enumerate() {
        let job = |name: &str, steps: u32, pace: fn(u32) -> f64| {
            import(&site, &format!("{name}{case}"), [16, steps], host, |rank, step| {
                let once = once(rank, step, steps)
                    .map(|it| (Some(step), "compute", it.0, it.1 * pace(rank)));
                once.into_iter().chain(model(step, pace(rank))).collect()
            })
        };
        let old_ns = job("old", 200, |_| 1.);
        type Pace = fn(u32) -> f64;
        let paces: [(_, Pace, &[_]); 3] = [
            ("same", |_| 1., &[]),
            ("all", |_| 1.1, &["compute", "nodes"]),
            ("node", |rank| if rank / 4 == 1 { 1.3 } else { 1. }, &["nodes"]),
        ];
        for (name, pace, causes) in paces {
            job(name, 40, pace);
            let diff = site.json(&format!("diff old{case} {name}{case}"));
            assert_change(&diff, job(&format!("long-{name}"), 200, pace) / old_ns);
            let mut found = diff["findings"].as_array().unwrap().iter();
            assert!(found.all(|it| causes.contains(&it["cause"].as_str().unwrap())), "{diff}");
            assert_eq!(diff["new"]["outside_steps_ns"], 0);
        }
    }
}

#[test]
fn whole_runs_are_not_compared_for_the_sake_of_a_lesser_loop() {
    let site = Site::embedded();
    for (name, steps, iterations) in [("old", 100, 10), ("new", 50, 20)] {
        import(&site, name, [4, steps * (iterations + 2)], host, |_, round| {
            match (round - 1) % (iterations + 2) {
                0 | 1 => vec![(None, "compute", OUTPUT, 30.)],
                _ => vec![(None, "compute", "solve", 2.)],
            }
        });
    }
    assert!(site.error("diff old new --max-slowdown 3%").contains("restep"));
}

#[test]
fn the_causes_of_an_expired_run_are_not_hidden_by_those_of_the_other() {
    let site = Site::cluster(2);
    for (name, node, slow, from) in [("old", 5, 1.6, 0), ("new", 2, 1.8, 0), ("late", 2, 2.5, 14)] {
        import(&site, name, [32, 24], host, |rank, step| {
            model(step, if rank / 4 == node && step >= from { slow } else { 1. })
        });
    }
    site.text("pin new");
    site.text("pin late");
    site.text("retention --events 1s");
    crate::support::eventually("it has expired", || site.json("traces old")["state"] == "expired");
    let diff = site.json("diff old new");
    assert!(diff["findings"].to_string().contains("cn5"), "{diff}");
    for diff in [diff, site.json("diff old late")] {
        assert!(10 * int(&diff["unexplained_ns"]).abs() < int(&diff["extra_ns"]), "{diff}");
    }
}

/// Its file is slower, or else holds 30 ms for each step.
#[test]
fn a_last_write_that_may_grow_with_the_run_gets_both_readings() {
    let site = Site::embedded();
    for (case, (ms, before_end)) in [(5_600., 0), (5_400., 0), (6_000., 1)].into_iter().enumerate()
    {
        let job = |name: &str, steps: u32, ms: f64| {
            import(&site, &format!("{name}{case}"), [8, steps], host, |_, step| {
                let write = (Some(step), "MPI_File_write", "restart", ms);
                model(step, 1.)
                    .into_iter()
                    .chain((step + before_end == steps).then_some(write))
                    .collect()
            })
        };
        job("old", 100, 5_000.);
        let new_ns = job("new", 120, ms);
        let diff = site.json(&format!("diff old{case} new{case}"));
        let answer = diff["answer"].as_str().unwrap();
        assert!(answer.starts_with("The runs fit two readings. Suppose that"), "{answer}");
        let other = answer.rsplit("a step took ").next().unwrap().split('%').next().unwrap();
        let mut said = [diff["change_percent"].as_f64().unwrap(), other.parse().unwrap()];
        said.sort_by(f64::total_cmp);
        // The old job at the new one's length, with a history and with a restart file.
        for (said, twin_ns) in
            said.into_iter().zip([job("history", 120, ms), job("fixed", 120, 5_000.)])
        {
            assert!((said - 100. * (new_ns / twin_ns - 1.)).abs() < 0.5, "{answer}");
        }
        let gate = |limit: &str| format!("diff old{case} new{case} --max-slowdown {limit}");
        assert!(site.error(&gate("2%")).contains("one reading is over the limit"));
        assert_eq!(site.json(&gate("12%"))["over_limit"], false);
    }
}

#[test]
fn a_first_read_and_a_last_write_are_told_from_the_output_between_them() {
    let site = Site::embedded();
    // Whether one rank makes them, the read, each output, the write, and the steps that follow it.
    let cases = [
        (false, [300., 400., 0.], 0),
        (true, [600., 400., 2_000.], 0),
        (false, [0., 400., 400.], 0),
        (true, [0., 100., 2_000.], 0),
        (true, [300., 100., 2_000.], 1),
        (true, [0., 400., 0.], 0),
    ];
    for (case, (is_serial, ms, after)) in cases.into_iter().enumerate() {
        let job = |name: &str, steps: u32, pace: f64| {
            import(&site, &format!("{name}{case}"), [4, steps], host, |rank, step| {
                let is_due = [step == 1, step % 20 == 0, step + after == steps];
                let calls = ms.into_iter().zip(is_due).filter(|it| it.1 && it.0 > 0.);
                let calls = calls.filter(|_| rank == 0 || !is_serial);
                calls
                    .map(|it| (Some(step), "MPI_File_write", "io", it.0))
                    .chain(model(step, pace))
                    .collect()
            })
        };
        job("old", 40, 1.);
        let ratio = job("new", 200, 1.1) / job("long", 200, 1.);
        let diff = site.json(&format!("diff old{case} new{case}"));
        assert!(
            (diff["change_percent"].as_f64().unwrap() - 100. * (ratio - 1.)).abs() < 1.,
            "{diff}"
        );
        let causes = diff["findings"].as_array().unwrap().iter().map(|it| &it["cause"]);
        assert_eq!(Vec::from_iter(causes), ["compute"; 2], "{diff}");
    }
}

#[test]
fn the_other_reading_holds_however_a_last_write_is_shared_out() {
    let site = Site::embedded();
    // Each takes a rank and the steps that follow, and gives a region and its share of the write.
    type Part = fn(u32, u32) -> Option<(&'static str, f64)>;
    let cases: [(Part, u32); 3] = [
        (|_, after| (after < 3).then_some(("restart", 1. / 3.)), 100),
        (
            |rank, after| Some((*["a", "b", "c"].get(rank as usize).filter(|_| after == 0)?, 1.)),
            100,
        ),
        (|rank, after| (rank + after == 0).then_some(("restart", 1.)), 40),
    ];
    for (case, (part, old_steps)) in cases.into_iter().enumerate() {
        let job = |name: &str, steps: u32, ms: u32| {
            import(&site, &format!("{name}{case}"), [4, steps], host, |rank, step| {
                let write = part(rank, steps - step);
                let write =
                    write.map(|it| (Some(step), "MPI_File_write", it.0, it.1 * f64::from(ms)));
                model(step, 1.).into_iter().chain(write).collect()
            })
        };
        job("old", old_steps, 50 * old_steps);
        let ratio = job("new", 120, 6_000) / job("fixed", 120, 50 * old_steps);
        let answer = site.json(&format!("diff old{case} new{case}"))["answer"].to_string();
        let said =
            answer.split_once("If it does not, a step took ").and_then(|it| it.1.split_once('%'));
        let percent: f64 = said.expect(&answer).0.parse().unwrap();
        assert!((percent - 100. * (ratio - 1.)).abs() < 0.5, "{answer}");
    }
}

#[test]
fn a_run_that_ends_between_two_outputs_is_no_quicker() {
    let site = Site::embedded();
    for (case, (writers, steps, at)) in
        [(1, 30, 0), (4, 50, 0), (4, 59, 0), (4, 40, 1)].into_iter().enumerate()
    {
        for (name, steps) in [("short", steps), ("long", 200)] {
            import(&site, &format!("{name}{case}"), [4, steps], host, |rank, step| {
                let ms = [(step == 1, 300.), (step % 20 == at, 400.)].into_iter();
                let calls = ms.filter(|it| it.0 && rank < writers);
                calls
                    .map(|it| (Some(step), "MPI_File_write", "io", it.1))
                    .chain(model(step, 1.))
                    .collect()
            });
        }
        let diff = site.json(&format!("diff short{case} long{case} --max-slowdown 1%"));
        assert_eq!(diff["findings"], json!([]), "{diff}");
    }
}

#[test]
fn outputs_at_several_periods_weigh_alike_in_runs_of_other_lengths() {
    let site = Site::embedded();
    // The runs' steps, and each output's region, period, writers and milliseconds. A period of 0 is the run's.
    type Output = (&'static str, u32, u32, f64);
    let cases: [([u32; 2], &[Output]); 6] = [
        ([75, 200], &[("history", 10, 4, 400.), ("restart", 50, 4, 2000.)]),
        ([75, 200], &[("io", 10, 4, 400.), ("io", 50, 4, 2000.)]),
        ([75, 200], &[("log", 7, 1, 40.), ("restart", 50, 4, 2000.)]),
        ([75, 100], &[("restart", 50, 4, 2000.)]),
        ([75, 110], &[("restart", 50, 1, 2000.)]),
        ([70, 139], &[("restart", 50, 1, 2000.), ("restart", 0, 1, 800.)]),
    ];
    for (case, ([short, long], outputs)) in cases.into_iter().enumerate() {
        for (name, steps, pace) in [("short", short, 1.), ("long", long, 1.), ("slow", short, 1.2)]
        {
            import(&site, &format!("{name}{case}"), [4, steps], host, |rank, step| {
                let due = outputs.iter().filter(|it| {
                    step.checked_rem(it.1).map_or(step == steps, |at| at == 0) && rank < it.2
                });
                let writes = due.map(|it| (Some(step), "MPI_File_write", it.0, it.3));
                model(step, pace).into_iter().chain(writes).collect()
            });
        }
        let diff = site.json(&format!("diff short{case} long{case} --max-slowdown 1%"));
        assert_eq!(diff["findings"], json!([]), "{diff}");
        let diff = site.json(&format!("diff long{case} slow{case}"));
        assert!((int(&diff["mean_step_change_ns"]) - 10_000_000).abs() < 500_000, "{diff}");
    }
}

/// Both twins have five pieces of 8 ms where there were four of 10.
#[test]
fn the_same_work_in_more_pieces_and_more_iterations_at_a_quicker_pace_get_both_readings() {
    let site = Site::embedded();
    let job = |name: &str, pieces: u32, ms: f64| {
        import(&site, name, [4, 40 * pieces], host, |_, round| {
            vec![(Some((round - 1) / pieces), "compute", "solve", ms)]
        })
    };
    job("before", 4, 10.);
    job("divided", 5, 40. / 5.);
    job("quicker", 5, 10. * 0.8);
    for twin in ["divided", "quicker"] {
        let diff = site.json(&format!("diff before {twin}"));
        assert_eq!(diff["findings"], json!([]), "{diff}");
        assert!(diff["notes"].to_string().contains("step by +10.0"), "{diff}");
        assert!(
            diff["answer"].as_str().unwrap().ends_with("have changed and cancel out."),
            "{diff}"
        );
    }
    job("longer", 5, 10.);
    assert!(!site.json("diff before longer")["notes"].to_string().contains("pieces"));
}
