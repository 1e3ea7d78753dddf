//! The ends of a range, in runs that leave out whatever work they can.

use std::fmt::Write;

use crate::support::{Site, int};

const RANKS: usize = 2048;
const TEAM: usize = 32;

/// Under 900 us.
fn scatter(rank: usize, step: usize) -> i64 {
    ((rank * 7919 + step * 104_729) * 613 % 900_000) as i64
}

/// Teams of ranks have a broadcast in each of the first four steps, whose root comes last.
fn table() -> String {
    let (mut rows, mut now_ns) = (vec![String::new(); RANKS], 0);
    for step in 0..56 {
        let (root_ns, mut last_ns) = (now_ns + 1_200_000, 0);
        let mut entries_ns = Vec::new();
        for (rank, rows) in rows.iter_mut().enumerate() {
            let (own, root) = (format!("{rank},{},{step}", rank / 16), rank - rank % TEAM);
            let mut at_ns =
                if rank == root { root_ns } else { root_ns - 1 - scatter(rank, step) / 3 };
            writeln!(rows, "{own},compute,before,{now_ns},{at_ns},,,,,").unwrap();
            if step < 4 {
                let start_ns = std::mem::replace(&mut at_ns, root_ns + 2500);
                writeln!(rows, "{own},bcast,,{start_ns},{at_ns},{root},,{},8,", root + 1).unwrap();
            }
            let entry_ns = at_ns + 100_000 + scatter(rank + 1, step);
            writeln!(rows, "{own},compute,after,{at_ns},{entry_ns},,,,,").unwrap();
            entries_ns.push((own, entry_ns));
            last_ns = entry_ns.max(last_ns);
        }
        now_ns = last_ns + 9000;
        for (rows, (own, entry_ns)) in rows.iter_mut().zip(entries_ns) {
            writeln!(rows, "{own},allreduce,,{entry_ns},{now_ns},,,0,8,").unwrap();
        }
    }
    format!(
        "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n{}",
        rows.concat()
    )
}

/// A run that is given its partitions follows no difference, and takes nothing from the recording.
#[test]
fn a_range_is_the_same_however_its_run_is_divided() {
    let site = Site::embedded();
    std::fs::write(site.path("job.csv"), table()).unwrap();
    site.json("import job.csv --name job");
    let run = |flags: &str| site.json(&format!("run job {flags}"));
    for flags in ["--delay rank=5,step=2,region=before,for=30ms", "--slow-compute rank=5,by=200%"] {
        let (own, dense) = (run(flags), run(&format!("{flags} --partitions 3")));
        assert_eq!(own["variants"], dense["variants"], "{flags}");
        assert!(int(&own["range"]["total_ns"][1]) > int(&own["total_ns"]), "{flags}");
        assert!(int(&dense["simulated_events"]) < 2 * int(&dense["events"]), "{flags}");
    }
    // Each step ends at a cut, so their changes add up.
    let high_ns = |steps: &str| {
        let own = run(&format!("--slow-compute rank=5,by=200%{steps}"));
        let end =
            if own["range"].is_null() { &own["total_ns"] } else { &own["range"]["total_ns"][1] };
        int(end) - int(&own["against_recording"]["total"]["base_ns"])
    };
    assert_eq!(high_ns(""), high_ns(",step=0..3") + high_ns(",step=4..55"));
}
