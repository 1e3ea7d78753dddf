//! `--place order=best` counts collectives, and is never slower than the order that it began with.

use std::fmt::Write;

use crate::support::{Site, int};

const SIDE: usize = 4;
const WORK_NS: usize = 1_000_000;

/// A message takes 10 us and 1 ns a byte between nodes, and a twentieth of that on one.
fn flight_ns(node: fn(usize) -> usize, [one, other]: [usize; 2], bytes: usize) -> usize {
    (10_000 + bytes) / if node(one) == node(other) { 20 } else { 1 }
}

fn column(rank: usize) -> usize {
    rank % SIDE
}

fn row(rank: usize) -> usize {
    rank / SIDE
}

/// A grid's ranks pass messages along their rows, which work may hide. Then each column has an all-to-all. Gives the job's length.
fn import(
    site: &Site,
    name: &str,
    node: fn(usize) -> usize,
    (halo_bytes, hiding_ns): (usize, usize),
) -> i64 {
    let (mut rows, mut clocks_ns) = (vec![String::new(); SIDE * SIDE], [0; SIDE * SIDE]);
    for step in 0..40 {
        let sent_ns: [_; SIDE * SIDE] = std::array::from_fn(|rank| {
            clocks_ns[rank] + WORK_NS + (rank * 31 + step * 17) % 13 * 100
        });
        let bytes = [halo_bytes, 64][step % 2];
        let beside = |rank: usize, by: usize| row(rank) * SIDE + (rank + by) % SIDE;
        let worked_ns = |rank: usize| sent_ns[rank] + 400 + hiding_ns * usize::from(bytes > 64);
        let received_ns = |rank: usize| {
            let peer = beside(rank, SIDE - 1);
            (sent_ns[peer] + flight_ns(node, [peer, rank], bytes)).max(worked_ns(rank)) + 200
        };
        for (rank, rows) in rows.iter_mut().enumerate() {
            let members = (column(rank)..SIDE * SIDE).step_by(SIDE);
            let each_ns = members
                .clone()
                .filter(|&it| it != rank)
                .map(|it| flight_ns(node, [rank, it], 20_000));
            let end_ns = members.map(received_ns).max().unwrap() + each_ns.sum::<usize>();
            let calls = [
                ("compute", sent_ns[rank], ",,".into()),
                ("send", sent_ns[rank] + 200, format!("{},0,{bytes}", beside(rank, 1))),
                ("compute", worked_ns(rank), ",,".into()),
                ("recv", received_ns(rank), format!("{},0,{bytes}", beside(rank, SIDE - 1))),
                ("alltoall", end_ns, format!(",{},20000", 1 + column(rank))),
            ];
            for (op, to_ns, rest) in calls {
                let from_ns = std::mem::replace(&mut clocks_ns[rank], to_ns);
                writeln!(rows, "{rank},n{},{step},{op},{op},{from_ns},{to_ns},{rest}", node(rank))
                    .unwrap();
            }
        }
    }
    let table =
        format!("rank,node,step,op,region,start_ns,end_ns,peer,comm,bytes\n{}", rows.concat());
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json(&format!("import t.csv --name {name}"));
    int(&site.json(&format!("run {name}"))["total_ns"])
}

fn total_ns(site: &Site, name: &str, flags: &str) -> i64 {
    int(&site.json(&format!("run {name} --place {flags}"))["total_ns"])
}

#[test]
fn the_best_order_gives_each_all_to_all_a_node() {
    let site = Site::embedded();
    let good_ns = import(&site, "columns", column, (8_000, 0));
    let bad_ns = import(&site, "rows", row, (8_000, 0));
    assert_eq!(total_ns(&site, "columns", "order=best"), good_ns);
    let best_ns = total_ns(&site, "rows", "order=best");
    assert!(best_ns < bad_ns && best_ns == total_ns(&site, "rows", "order=cyclic"), "{best_ns}");
}

#[test]
fn the_best_order_is_not_one_that_only_helps_hidden_messages() {
    let site = Site::embedded();
    let recorded_ns = import(&site, "hidden", column, (20_000_000, 30 * WORK_NS));
    assert!(total_ns(&site, "hidden", "order=block") > recorded_ns);
    assert_eq!(total_ns(&site, "hidden", "order=best"), recorded_ns);
    let overlapped = |order: &str| {
        total_ns(&site, "hidden", &format!("order={order} --overlap call=alltoall,share=1%"))
    };
    assert!(overlapped("best") <= overlapped("cyclic"));
}

#[test]
fn the_best_order_helps_the_messages_if_only_those_are_waited_for() {
    let site = Site::embedded();
    let recorded_ns = import(&site, "columns", column, (8_000, 0));
    let overlapped = |order: &str| {
        total_ns(&site, "columns", &format!("order={order} --overlap call=alltoall,progress=async"))
    };
    let [best_ns, block_ns, cyclic_ns] = ["best", "block", "cyclic"].map(overlapped);
    assert!(
        best_ns == block_ns && block_ns < cyclic_ns && cyclic_ns < recorded_ns,
        "{best_ns} {block_ns} {cyclic_ns}"
    );
}
