//! Reports of jobs with several step groups show what the command line does.

use serde_json::Value;

use crate::lockstep::import;
use crate::support::{Site, int};

fn report(site: &Site, what: &str) -> Value {
    site.text(&format!("report {what} --output r.html"));
    let page = std::fs::read_to_string(site.path("r.html")).unwrap();
    let data = page.split_once(r#"id="data""#).unwrap().1.split_once('>').unwrap().1;
    serde_json::from_str(data.split_once("</script>").unwrap().0).unwrap()
}

#[test]
fn a_diff_charts_the_steps_that_it_compares_and_a_sweep_has_each_groups_values() {
    let site = Site::embedded();
    for (name, air) in [("before", 10), ("after", 8)] {
        import(
            &site,
            name,
            [18, 24],
            |rank| format!("cn{}", rank / 4),
            |rank, round| match rank < air {
                true => {
                    Vec::from_iter((0..4).map(|it| (Some(4 * round + it), "compute", "air", 20.)))
                }
                false => vec![(Some(round), "compute", "sea", 1_000. / f64::from(18 - air))],
            },
        );
    }
    let data = report(&site, "after --against before");
    for (at, side) in ["old", "new"].into_iter().enumerate() {
        let columns = data["charts"][at]["columns"].as_array().unwrap();
        assert_eq!(columns.len() as i64, int(&data["diff"][side]["steps"]));
    }
    let run = site.json("run before --slow-compute rank=10.. --sweep slow-compute.by=1%,100%");
    let data = report(&site, run["run"].as_str().unwrap());
    assert_eq!(data["steps"]["groups"][1]["spread"][1]["value"], "100%");
}

#[test]
fn the_worst_stall_is_explained_in_its_own_groups_step() {
    let (site, mut table) = (Site::embedded(), "rank,step,op,start_ns,end_ns,comm\n".to_owned());
    for rank in 0..10 {
        let (comm, steps, work_ns) =
            if rank < 6 { (1, 15, 10_000_000) } else { (2, 100, 4_000_000) };
        let mut now = 0;
        for step in 0..steps {
            let stall_ns = if step == 60 { 80_000_000 } else { 0 };
            let (own, all) = (
                now + work_ns + i64::from(rank == 7) * stall_ns,
                now + work_ns + stall_ns + 20_000,
            );
            table += &format!(
                "{rank},{step},compute,{now},{own},\n{rank},{step},allreduce,{own},{all},{comm}\n"
            );
            now = all;
        }
        table += &format!("{rank},,barrier,{now},483000000,0\n");
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.text("import t.csv --name t");
    assert_eq!(report(&site, "t")["wave"]["why"]["origin"]["rank"], 7);
}
