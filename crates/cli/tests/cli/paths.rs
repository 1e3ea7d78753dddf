//! Predictions for a ring in which one wait ends a message on a node and one between nodes.

use std::fmt::Write;

use serde_json::Value;

use crate::support::{Site, int};

const RANKS: usize = 16;

/// Gives the job's length. `flight_ns` takes the nodes of a message's ends.
fn import(
    site: &Site,
    name: &str,
    node: fn(usize) -> usize,
    flight_ns: impl Fn(usize, usize) -> usize,
) -> i64 {
    let (mut rows, mut start_ns) = (vec![String::new(); RANKS], 0);
    let peers = |rank: usize| [1, RANKS - 1].map(|by| (rank + by) % RANKS);
    for step in 0..120 {
        let worked_ns =
            |rank: usize| start_ns + 100_000 + (rank * rank * 31 + step * (17 + rank)) % 13 * 100;
        let waited_ns = |rank: usize| {
            let arrivals_ns =
                peers(rank).map(|peer| worked_ns(peer) + 200 + flight_ns(node(peer), node(rank)));
            arrivals_ns.into_iter().fold(worked_ns(rank) + 400, usize::max) + 200
        };
        let end_ns = (0..RANKS).map(waited_ns).max().unwrap() + 3_000;
        for (rank, rows) in rows.iter_mut().enumerate() {
            let mut calls = vec![("compute", worked_ns(rank), ",,".to_owned())];
            for (request, op) in ["irecv", "irecv", "isend", "isend"].into_iter().enumerate() {
                let message = format!("{},8000,{request}", peers(rank)[request % 2]);
                calls.push((op, worked_ns(rank) + 100 * (request + 1), message));
            }
            calls.extend([
                ("wait", waited_ns(rank), ",,0 1 2 3".into()),
                ("allreduce", end_ns, ",8,".into()),
            ]);
            calls.into_iter().fold(start_ns, |from_ns, (op, to_ns, rest)| {
                writeln!(rows, "{rank},n{},{step},{op},{op},{from_ns},{to_ns},{rest}", node(rank))
                    .unwrap();
                to_ns
            });
        }
        start_ns = end_ns;
    }
    let table =
        format!("rank,node,step,op,region,start_ns,end_ns,peer,bytes,request\n{}", rows.concat());
    std::fs::write(site.path("t.csv"), table).unwrap();
    int(&site.json(&format!("import t.csv --name {name}"))["total_ns"])
}

fn holds(run: &Value, true_ns: i64) -> bool {
    let [low_ns, high_ns] = [0, 1].map(|end| int(&run["range"]["total_ns"][end]));
    (low_ns - true_ns / 100..=high_ns + true_ns / 100).contains(&true_ns)
}

#[test]
fn a_placements_range_holds_whichever_path_is_the_slow_one() {
    let site = Site::embedded();
    for (name, flights_ns) in [("network", [2_300, 24_500]), ("node", [24_500, 2_300])] {
        let flight_ns = |one, other| flights_ns[usize::from(one != other)];
        import(&site, name, |rank| rank / 2, flight_ns);
        let true_ns = import(&site, &format!("{name}-cyclic"), |rank| rank % 8, flight_ns);
        let run = site.json(&format!("run {name} --place order=cyclic"));
        assert!(holds(&run, true_ns), "{name}, {true_ns}: {run}");
    }
}

#[test]
fn a_mended_nodes_latency_is_told_as_a_range() {
    let site = Site::embedded();
    let flight_ns = |more_ns: usize| {
        move |one, other| match one == other {
            true => 500,
            false => 2_300 + more_ns * usize::from(one == 3 || other == 3),
        }
    };
    let true_ns = import(&site, "sound", |rank| rank / 2, flight_ns(0));
    import(&site, "sick", |rank| rank / 2, flight_ns(300_000));
    let mend = "run sick --network node=n3,latency=-300us";
    assert!(holds(&site.json(mend), true_ns));
    let words = site.text(mend);
    assert!(words.contains("allows give") && !words.contains("predicted"), "{words}");
}
