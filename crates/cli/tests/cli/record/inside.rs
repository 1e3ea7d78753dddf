//! What the recorder sees inside ranks: their threads and cores, their code, and their start.

use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use super::{MPIS, PROGRAMS, RECORDER, compile, cores, launcher};
use crate::support::{Site, int, succeeded};

/// Records each of some traces' names with its arguments, unless the MPI is missing.
fn record(site: &Site, (mpi, wrapper): (&str, &str), program: &str, jobs: &[(&str, &str)]) -> bool {
    let (source, include) = (format!("{PROGRAMS}/{program}.c"), format!("-I{RECORDER}/include"));
    // Lines must be found in any of a program's files.
    std::fs::write(site.path("first.c"), "int first(void) { return 1; }").unwrap();
    let arguments = ["-g", "-fopenmp", "first.c", &source, &include, "-o", program];
    compile(site, &format!("/usr/bin/mpicc.{mpi}"), &arguments) && {
        let launcher = launcher(mpi, if program == "timed" { 4 } else { 2 });
        for (name, words) in jobs {
            let line = format!("record --name {name} -- {wrapper}{launcher} ./{program} {words}");
            site.text(line.trim_end());
        }
        true
    }
}

/// The traces `bound`, `late` and `timed`, for the tests of other clients.
pub fn record_examples(site: &Site) -> bool {
    record(site, ("openmpi", ""), "hybrid", &[("bound", "bound"), ("late", "late")])
        && record(site, ("openmpi", ""), "timed", &[("timed", "")])
}

fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

#[test]
fn threads_on_one_core_are_found_with_their_binding_and_priced_by_their_flags() {
    for mpi in MPIS {
        let site = Site::embedded();
        if !record(&site, (mpi, ""), "hybrid", &[("bound", "bound")]) {
            continue;
        }
        let diagnosis = site.json("diagnose bound");
        let (finding, total_ns) = (&diagnosis["findings"][0], int(&diagnosis["total_ns"]));
        assert_eq!(
            [&finding["cause"], &finding["ranks"]],
            [&json!("shared-core"), &json!([0, 1])],
            "{diagnosis}"
        );
        assert_eq!(diagnosis["exclude"], json!([]));
        // Threads that would fight over memory give the same trace.
        assert_eq!(finding["gain_range_ns"][0], 0, "{finding}");
        assert!(diagnosis["answer"].as_str().unwrap().contains("can even lose"), "{diagnosis}");
        assert_eq!(list(&finding["binding"]).iter().map(|it| int(&it["threads"])).sum::<i64>(), 6);
        let profile = site.json("profile bound");
        assert!(profile["notes"].to_string().contains("waited for a core"), "{profile}");
        for rank in list(&profile["threads"]) {
            let shared = list(&finding["binding"])
                .iter()
                .find(|it| list(&it["ranks"]).contains(&rank["rank"]));
            let busy =
                list(&rank["threads"]).iter().filter(|it| it["cores"] == shared.unwrap()["cores"]);
            assert_eq!(busy.count(), 3, "{rank}");
        }
        let flags =
            Vec::from_iter(list(&finding["scenario"]).iter().map(|it| it.as_str().unwrap()));
        let mended = site.json(&format!("run bound {}", flags.join(" ")));
        assert_eq!(total_ns - int(&mended["total_ns"]), int(&finding["gain_ns"]));
        let advice = site.json("advise bound");
        assert_eq!(advice["advice"][0]["scenario"], finding["scenario"], "{advice}");
        let has_it = |line: &str| {
            list(&site.json(line)["findings"]).iter().any(|it| it["kind"] == "binding")
        };
        assert!(has_it("diagnose bound --steps 10..20"));
        assert!(!has_it(&format!("diagnose {}", mended["run"].as_str().unwrap())));
        // The same job, or as much of it as has a core for each thread.
        let cores = cores();
        let launcher = launcher(mpi, if cores < 6 { 1 } else { 2 });
        site.text(&format!(
            "record --name free -- env OMP_THREAD_LIMIT={cores} {launcher} ./hybrid free"
        ));
        assert!(!has_it("diagnose free"));
    }
}

#[test]
fn threads_that_share_a_core_only_in_start_up_promise_no_quicker_steps() {
    let site = Site::embedded();
    if record(&site, ("mpich", ""), "hybrid", &[]) {
        site.text(&format!("record --name t -- {} ./hybrid bound-early", launcher("mpich", 1)));
        let binding = |line: &str| {
            let diagnosis = site.json(line);
            list(&diagnosis["findings"]).iter().find(|it| it["kind"] == "binding").cloned()
        };
        assert_eq!(binding("diagnose t --steps 15..30"), None);
        let whole = binding("diagnose t").unwrap();
        assert!(whole["scenario"].to_string().contains("in=start-up"), "{whole}");
    }
}

#[test]
fn threads_that_are_made_in_each_step_count_as_the_team_of_one_step() {
    let site = Site::embedded();
    if record(&site, ("mpich", ""), "hybrid", &[]) {
        site.text(&format!("record --name t -- {} ./hybrid bound-anew", launcher("mpich", 1)));
        let diagnosis = site.json("diagnose t");
        let finding = list(&diagnosis["findings"]).iter().find(|it| it["kind"] == "binding");
        let shared = &finding.unwrap_or_else(|| panic!("{diagnosis}"))["binding"][0];
        assert!(shared["threads"] == 3 && int(&shared["cpu_ns"]) > 3_000_000_000, "{diagnosis}");
    }
}

/// Hosts hide the kernel's own time from a user, but not from root.
fn without_privileges() -> &'static str {
    match rustix::process::geteuid().is_root() && Path::new("/usr/bin/setpriv").exists() {
        true => "setpriv --bounding-set -all --inh-caps=-all ",
        false => "",
    }
}

#[test]
fn the_profile_of_the_critical_path_agrees_with_the_programs_own_timers() {
    for how in MPIS.into_iter().zip(["", without_privileges()]) {
        let site = Site::embedded();
        if !record(&site, how, "timed", &[("t", "")]) {
            continue;
        }
        let profile = site.json("profile t");
        let (functions, path_ns) = (list(&profile["functions"]), int(&profile["path_ns"]));
        let timers: Value =
            serde_json::from_slice(&std::fs::read(site.path("timers.json")).unwrap()).unwrap();
        let named = |name: &'static str| functions.iter().filter(move |it| it["function"] == name);
        // Where the ranks share cores, those waits go to all functions alike: `two-cores-profile-is-off`.
        let first = list(&profile["threads"]).iter().find(|it| it["rank"] == 0).unwrap();
        let queued_ns = if cores() < 6 { int(&first["threads"][0]["queued_ns"]) } else { 0 };
        let agrees = |ns: i64, names: &[&str]| {
            let timed_ns =
                names.iter().map(|&name| 1e9 * timers[name].as_f64().unwrap()).sum::<f64>();
            assert!(
                (ns as f64 - timed_ns).abs() < 0.08 * path_ns as f64 + queued_ns as f64,
                "{names:?} {timers} {profile}"
            );
        };
        for name in ["physics", "dot", "stencil", "late_steps", "nap"] {
            agrees(named(name).map(|it| int(&it["critical_ns"])).sum(), &[name]);
            assert!(named(name).count() > 0, "{name} {profile}");
        }
        agrees(int(&profile["file_io_ns"]), &["print_field", "write_restart"]);
        let activity = |name| named(name).next().unwrap()["activity"].as_str().unwrap();
        assert_eq!(
            ["physics", "print_field", "nap"].map(activity),
            ["compute", "file_io", "sleeping"]
        );
        let physics = named("physics").next().unwrap();
        let source = std::fs::read_to_string(physics["file"].as_str().unwrap()).unwrap();
        assert!(
            source
                .lines()
                .nth(int(&physics["line"]) as usize - 1)
                .unwrap()
                .ends_with("/* physics */")
        );
        // A flat profile would lead with it.
        let slack = named("in_the_slack").next().unwrap();
        assert!(
            int(&slack["total_ns"]) + queued_ns > int(&physics["total_ns"])
                && 10 * int(&slack["critical_ns"]) < path_ns
        );
        let sum_ns = functions.iter().map(|it| int(&it["critical_ns"])).sum::<i64>();
        assert_eq!(sum_ns + int(&profile["mpi_ns"]) + int(&profile["unsampled_ns"]), path_ns);
        assert_eq!(int(&site.json("waits t")["critical_path"]["length_ns"]), path_ns);

        let has_late =
            |steps| site.text(&format!("profile t --steps {steps}")).contains("late_steps");
        assert_eq!(["1..40", "41..60"].map(has_late), [false, true]);
        // With the first rank's work out of the way, the others' is on the path.
        let faster = site.json("run t --slow-compute rank=0,by=-99%");
        let faster = site.json(&format!("profile {}", faster["run"].as_str().unwrap()));
        assert_eq!(faster["functions"][0]["function"], "in_the_slack");
    }
}

#[test]
fn start_up_counts_from_the_processes_start_and_a_diff_has_its_regions() {
    for mpi in MPIS {
        let site = Site::embedded();
        if !record(&site, (mpi, ""), "hybrid", &[("prompt", "free"), ("late", "late")]) {
            continue;
        }
        let diagnosis = site.json("diagnose late --start-up");
        let find = |is_it: &dyn Fn(&Value) -> bool| {
            list(&diagnosis["findings"]).iter().find(|it| is_it(it)).unwrap()
        };
        let early = find(&|it| it["text"].as_str().unwrap().contains("before it called MPI_Init"));
        assert!(early["ranks"] == json!([1]) && int(&early["gain_ns"]) >= 1_500_000_000, "{early}");
        assert!(int(&diagnosis["total_ns"]) >= 2_200_000_000, "{diagnosis}");
        let reading = find(&|it| it["region"] == "read_grid");
        let flags =
            Vec::from_iter(list(&reading["scenario"]).iter().map(|it| it.as_str().unwrap()));
        let change =
            &site.json(&format!("run late {}", flags.join(" ")))["against_recording"]["total"];
        assert_eq!(
            (&reading["ranks"], -int(&change["change_ns"])),
            (&json!([0]), int(&reading["gain_ns"]))
        );
        assert_eq!(site.json("profile late --start-up")["functions"][0]["activity"], "sleeping");

        let start_up = &site.json("diff prompt late")["start_up"];
        let sum =
            |side: &str| list(&start_up["regions"]).iter().map(|it| int(&it[side])).sum::<i64>();
        assert_eq!(
            [sum("old_ns"), sum("new_ns")],
            [int(&start_up["old_ns"]), int(&diagnosis["total_ns"])]
        );
        for (name, least_ns) in [("(before MPI_Init)", 1_500_000_000), ("read_grid", 700_000_000)] {
            let region = list(&start_up["regions"]).iter().find(|it| it["region"] == name).unwrap();
            assert!(
                int(&region["new_ns"]) >= least_ns && 2 * int(&region["old_ns"]) < least_ns,
                "{region}"
            );
        }
    }
}

#[test]
fn traces_without_samples_or_a_start_say_so() {
    let site = Site::cluster(3);
    let spool = format!("{}/tests/cli/record/spools/0.6.0", env!("CARGO_MANIFEST_DIR"));
    succeeded(
        "cp",
        Command::new("cp").args(["-r", &spool]).arg(site.path("old")).output().unwrap(),
    );
    site.text("import old --name old");
    site.text("generate ring --name ring --ranks 8 --steps 10");
    let profile = site.json("profile old");
    assert_eq!(int(&profile["mpi_ns"]) + int(&profile["unsampled_ns"]), int(&profile["path_ns"]));
    assert!(
        list(&profile["functions"]).is_empty()
            && profile["notes"][0].as_str().unwrap().contains("no samples")
    );
    assert!(site.error("profile ring").contains("`ripplecast record`"));
    for trace in ["old", "ring"] {
        assert!(
            site.text(&format!("diagnose {trace} --start-up"))
                .contains("does not tell when its processes started")
        );
    }
    let both = [("start_up", "true"), ("steps", "2..3")];
    for question in ["diagnose", "profile"] {
        let error =
            site.client().get::<Value>(&format!("/v1/runs/old/{question}"), &both).unwrap_err();
        assert_eq!(error.kind, ripplecast_api::ErrorKind::Invalid);
    }
}

#[test]
fn a_host_that_allows_no_samples_still_has_its_threads_counted() {
    let site = Site::embedded();
    let source = format!("{PROGRAMS}/no_samples.c");
    if compile(&site, "/usr/bin/cc", &[&source, "-o", "no_samples"])
        && record(&site, ("mpich", "./no_samples "), "hybrid", &[("t", "bound")])
    {
        let profile = site.json("profile t");
        assert!(
            profile["notes"][0].as_str().unwrap().starts_with("2 ranks could not be sampled"),
            "{profile}"
        );
        assert_eq!((list(&profile["functions"]).len(), list(&profile["threads"]).len()), (0, 2));
        assert_eq!(site.json("diagnose t")["findings"][0]["cause"], "shared-core");
    }
}

#[test]
fn a_job_that_is_killed_has_its_threads_and_the_samples_of_its_whole_steps() {
    let site = Site::cluster(3);
    if record(&site, ("mpich", ""), "hybrid", &[]) {
        let line =
            format!("record --name t --partial -- {} ./hybrid bound dies", launcher("mpich", 2));
        assert!(!site.command(&line).output().unwrap().status.success());
        let diagnosis = site.json("diagnose t");
        assert!(diagnosis["findings"][0]["cause"] == "shared-core", "{diagnosis}");
        let profile = site.json("profile t");
        // On a busy core the main thread may wait longer for the other two than it works.
        let first = list(&profile["functions"]).iter().find(|it| it["activity"] != "thread_wait");
        assert_eq!(first.unwrap()["function"], "work");
        assert!(
            int(&profile["total_ns"]) <= 2 * int(&site.json("traces t")["total_ns"]),
            "{profile}"
        );
    }
}

/// The part of a profile's path that is in the functions which are `wanted`.
fn share(profile: &Value, wanted: impl Fn(&Value) -> bool) -> f64 {
    let functions = list(&profile["functions"]).iter().filter(|it| wanted(it));
    functions.map(|it| int(&it["critical_ns"])).sum::<i64>() as f64
        / int(&profile["path_ns"]) as f64
}

#[test]
fn a_plug_in_that_takes_anothers_place_has_its_own_name_and_costs_no_event() {
    for (mpi, how) in [(MPIS[0], "overwrites"), (MPIS[1], "swaps"), (MPIS[1], "aside")] {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/plugged.c"));
        let build = |more: &str| {
            let arguments = Vec::from_iter(["-g", &source].into_iter().chain(more.split(' ')));
            compile(&site, &format!("/usr/bin/mpicc.{mpi}"), &arguments)
        };
        let bytes = if how == "overwrites" { 200_000 } else { 8 };
        if build(&format!("-shared -fPIC -DNAME=alpha -DTABLE={bytes} -o alpha.so"))
            && build("-shared -fPIC -DNAME=beta -DTABLE=8 -o beta.so")
            && build("-pthread -ldl -o job")
        {
            super::record(&site, "t", &format!("{} ./job {how}", launcher(mpi, 1)));
            let recorded = super::Recorded::new(&site, "t", 0);
            // An agent that comes late to a file which has been overwritten has only its addresses.
            let regions = recorded.calls.iter().map(|(region, ..)| {
                if region.starts_with("kernel.so+") { "alpha" } else { region }
            });
            let barriers = |name| regions.clone().filter(|&region| region == name).count();
            assert_eq!(["alpha", "beta"].map(barriers), [6, 24], "{how}");
            let profile = site.json("profile t --steps 8..30");
            let [alpha, beta] =
                ["alpha", "beta"].map(|name| share(&profile, |it| it["function"] == name));
            assert!(alpha == 0. && beta > 0.5, "{how} {profile}");
        }
    }
}

#[test]
fn a_function_gets_no_time_of_its_neighbours_and_only_what_is_done_names_an_activity() {
    let (site, source) = (Site::embedded(), format!("{PROGRAMS}/mixed.cpp"));
    let build =
        |more: &[&str]| compile(&site, "/usr/bin/mpicxx.mpich", &[&["-g", &source], more].concat());
    if !(build(&["-DLIBRARY", "-shared", "-fPIC", "-o", "libpsmile.so"])
        && build(&["-fopenmp", "./libpsmile.so", "-o", "mca_model"])
        && build(&["-fopenmp", "./libpsmile.so", "-static-libstdc++", "-o", "static_model"]))
    {
        return;
    }
    for (how, function, activity) in [
        ("couples", "couples", "compute"),
        ("packs", "packs", "compute"),
        ("maps", "(unknown code", "kernel"),
        ("formats", "formats", "compute"),
        ("prints", "formats", "file_io"),
        ("logs", "formats", "compute"),
        ("fills", "fills", "compute"),
        ("complains", "fills", "file_io"),
        ("squeezes", "Squeezing::xsputn", "compute"),
        ("deals", "deals", "compute"),
    ] {
        // As the host shows a user's samples, or hides them.
        let hides =
            std::fs::read_to_string("/proc/sys/kernel/perf_event_paranoid").unwrap().trim() == "2";
        let (function, activity) =
            if how == "maps" && !hides { (how, "compute") } else { (function, activity) };
        let program = if how == "squeezes" { "static_model" } else { "mca_model" };
        let job = format!("{}{} ./{program} {how}", without_privileges(), launcher("mpich", 1));
        site.text(&format!("record --name {how} -- {job}"));
        let profile = site.json(&format!("profile {how}"));
        let physics = share(&profile, |it| it["function"] == "physics");
        let other = share(&profile, |it| {
            it["function"].as_str().unwrap().starts_with(function) && it["activity"] == activity
        });
        assert!(0. < physics && physics < 0.5 && other > physics, "{how} {profile}");
    }
}

#[test]
fn fortrans_text_is_its_callers_time_and_only_a_files_is_file_io_however_it_is_linked() {
    for linking in ["-shared-libgcc", "-static-libgfortran"] {
        let (site, source) = (Site::embedded(), format!("{PROGRAMS}/formats.f90"));
        let arguments = ["-g", "-fno-inline", linking, &source, "-o", "job"];
        if compile(&site, "/usr/bin/mpif90.mpich", &arguments) {
            site.text(&format!("record --name t -- {} ./job", launcher("mpich", 1)));
            let profile = site.json("profile t");
            for (function, activity) in [("labels", "compute"), ("report", "file_io")] {
                let all = share(&profile, |it| it["function"] == function);
                let own =
                    share(&profile, |it| it["function"] == function && it["activity"] == activity);
                assert!(all > 0.1 && own > 0.75 * all, "{linking} {function} {profile}");
            }
        }
    }
}
