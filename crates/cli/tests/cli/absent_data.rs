//! Builds, runs and questions whose data is only on servers that are down, or on none.

use std::fs;
use std::time::Duration;

use ripplecast_api::{Client, ClientConfig};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Site, eventually};

const SERVERS: usize = 8;
/// So many groups that any three servers have all copies of some.
const JOB: &str = "ring --ranks 12288 --steps 2";
/// More than there are slots.
const RUNS: u64 = 12;

/// A cluster whose three servers without a vote are dead, and the others have lost their tiles.
struct Scene {
    site: Site,
    /// Of the trace `away`.
    runs: Vec<String>,
    /// What the first of them gave while all were up.
    digest: Value,
    dead: Vec<String>,
}

/// Waits until a run has ended, or has had a second attempt.
fn is_tried_again(client: &Client, run: &str) -> bool {
    let mut state = Value::Null;
    eventually("the run ends or is tried again", || {
        state = client.get(&format!("/v1/runs/{run}"), &()).unwrap();
        state["state"] == "published" || state["attempt"].as_u64() > Some(1)
    });
    state["state"] != "published"
}

impl Scene {
    fn new() -> Self {
        let mut site = Site::cluster(SERVERS);
        site.json(&format!("generate {JOB} --name away"));
        let digest = site.json("run away --slow-compute by=1%")["digest"].take();
        // Servers keep the tiles of their last runs in memory.
        site.json("cluster down --dir cluster");
        site.up(SERVERS);
        let listed = || site.json("cluster status")["servers"].as_array().unwrap().clone();
        eventually("five vote", || listed().iter().filter(|it| it["voter"] == true).count() == 5);
        let (cluster, servers) = (site.cluster.as_ref().unwrap(), listed());
        let url = |index: usize| cluster["servers"][index]["url"].as_str().unwrap();
        let listing = |index| {
            let is_own = |it: &&Value| url(index).ends_with(it["address"].as_str().unwrap());
            servers.iter().find(is_own).unwrap()
        };
        let (voters, others): (Vec<_>, Vec<_>) =
            (0..SERVERS).partition(|&index| listing(index)["voter"] == true);

        let token = cluster["token"].as_str().map(String::from);
        let client = Client::new(&ClientConfig::new(url(voters[0]), token)).unwrap();
        let submit = |percent| {
            let scenario = json!({ "slow_compute": format!("by={percent}%") });
            let request = json!({ "trace": "away", "scenario": scenario, "fresh": true });
            let run: Value = client.post("/v1/runs", &request).unwrap();
            run["run"].as_str().unwrap().to_owned()
        };
        // To refuse this it reads the graph, and so can take runs later whatever is away.
        let unfit = json!({ "trace": "away", "scenario": { "slow_compute": "rank=99999,by=1%" } });
        client.post::<Value>("/v1/runs", &unfit).unwrap_err();

        others.iter().for_each(|&index| site.signal(index, Signal::KILL));
        // A spare copy that was on its way may arrive after the others are gone.
        eventually("a run lacks its tiles", || {
            let caches = voters.iter().map(|&index| site.data(index).join("store/cache"));
            for file in caches.flat_map(|folder| folder.read_dir().unwrap()).map(Result::unwrap) {
                fs::write(file.path(), vec![0; file.metadata().unwrap().len() as usize]).unwrap();
            }
            is_tried_again(&client, &submit(1))
        });
        let runs = Vec::from_iter((1..=RUNS).map(submit));
        let again = json!({ "name": "again", "steps": "pattern" });
        client.post::<Value>("/v1/traces/away/restep", &again).unwrap();
        let dead = others.iter().map(|&index| listing(index)["address"].as_str().unwrap().into());
        assert!(runs.iter().all(|run| is_tried_again(&client, run)));
        Self { dead: dead.collect(), site, runs, digest }
    }

    fn run(&self, run: &str) -> Value {
        self.site.client().get(&format!("/v1/runs/{run}"), &()).unwrap()
    }
}

#[test]
fn jobs_that_wait_for_data_stop_no_other_work_and_go_on_when_it_returns() {
    let mut scene = Scene::new();
    scene.site.json("generate ocean --name whole --ranks 64 --steps 6");
    assert_eq!(scene.site.json("run whole --slow-compute by=1%")["state"], "published");
    assert!(scene.runs.iter().all(|run| scene.run(run)["state"] == "running"));

    scene.site.up(SERVERS);
    let ended =
        Vec::from_iter(scene.runs.iter().map(|run| scene.site.json(&format!("wait {run}"))));
    assert!(ended.iter().all(|run| run["state"] == "published"));
    assert_eq!(ended[0]["digest"], scene.digest);
    assert_eq!(scene.site.json("wait again")["state"], "ready");
}

/// Its tiles are at hand, so the export has begun by the time that it misses a chunk.
#[test]
fn an_export_that_breaks_off_for_data_that_is_away_names_the_cure() {
    let site = Site::cluster(SERVERS);
    let listed = || site.json("cluster status")["servers"].as_array().unwrap().clone();
    eventually("five vote", || listed().iter().filter(|it| it["voter"] == true).count() == 5);
    site.json(&format!("generate {JOB} --name away"));
    site.json("export away --output whole.csv");
    let (cluster, servers) = (site.cluster.as_ref().unwrap(), listed());
    let url = |index: usize| cluster["servers"][index]["url"].as_str().unwrap();
    let votes = |index: &usize| {
        let is_own = |it: &&Value| url(*index).ends_with(it["address"].as_str().unwrap());
        servers.iter().find(is_own).unwrap()["voter"] == true
    };
    let (voters, others): (Vec<_>, Vec<_>) = (0..SERVERS).partition(votes);
    others.iter().for_each(|&index| site.signal(index, Signal::KILL));

    let token = cluster["token"].as_str().map(String::from);
    let client = Client::new(&ClientConfig::new(url(voters[0]), token)).unwrap();
    let client = client.with_patience(Duration::ZERO);
    eventually("the refusal says which data is away", || {
        let export = client.download("/v1/runs/away/export", &(), &mut std::io::sink());
        export.unwrap_err().lacks_data()
    });
}

#[test]
fn jobs_and_questions_fail_with_the_cause_once_their_data_is_given_up() {
    let scene = Scene::new();
    for address in &scene.dead {
        scene.site.json(&format!("cluster forget {address}"));
    }
    let is_of_loss = |error: String| assert!(error.contains("lost on every server"), "{error}");
    for run in &scene.runs {
        eventually("the run fails", || scene.run(run)["state"] == "failed");
        is_of_loss(scene.run(run)["error"]["cause"].to_string());
    }
    is_of_loss(scene.site.error("wait again"));
    is_of_loss(scene.site.error("why away --step 1"));
}

#[test]
fn the_status_names_results_that_no_server_has_until_they_are_back_or_deleted() {
    let mut site = Site::cluster(3);
    site.json("generate ring --name t --ranks 4 --steps 3");
    (2..5).for_each(|share| _ = site.json(&format!("run t --jitter share={share}%")));
    let packs = |site: &Site, of: &str| {
        let mut all = crate::accidents::files(&site.path("cluster"));
        all.retain(|path| path.to_str().unwrap().contains(&format!("store/packs/{of}-")));
        all
    };
    let await_status = |site: &Site, lost: &str| {
        eventually(&format!("just {lost:?} is lost"), || {
            match &site.client().status().unwrap().problems[..] {
                [] => {
                    assert_eq!(lost, "", "it is called healthy");
                    true
                }
                [only, ..] => only.contains(&format!("every server: {lost};")),
            }
        });
    };
    let restart = |site: &mut Site, accident: &dyn Fn(&Site)| {
        site.json("cluster down --dir cluster");
        accident(site);
        site.up(3);
    };
    await_status(&site, "");
    restart(&mut site, &|site| {
        fs::create_dir(site.path("aside")).unwrap();
        for pack in [packs(site, "run-2"), packs(site, "run-3")].concat() {
            fs::rename(&pack, site.path("aside").join(pack.file_name().unwrap())).unwrap();
        }
    });
    await_status(&site, "run-2, run-3");
    restart(&mut site, &|_| {});
    await_status(&site, "run-2, run-3");
    site.json("delete run-2");
    await_status(&site, "run-3");
    restart(&mut site, &|site| {
        crate::accidents::copy(&site.path("aside/."), &site.data(0).join("store/packs"));
    });
    await_status(&site, "");
}

#[test]
fn the_status_of_a_home_names_damage_that_an_earlier_command_found() {
    let site = Site::embedded();
    site.json("generate ocean --name t --ranks 128 --steps 20");
    site.json("run t --jitter share=2% --seeds 4");
    let of_run = || {
        let mut all = crate::accidents::files(&site.path("home"));
        all.retain(|path| path.to_str().unwrap().contains("run-2-"));
        all
    };
    let pack = of_run().into_iter().find(|it| it.extension().unwrap() == "pack").unwrap();
    let mut bytes = fs::read(&pack).unwrap();
    let at = bytes.len() / 5;
    bytes[at] ^= 1;
    fs::write(&pack, bytes).unwrap();
    assert!(site.error("backup backups").contains("damaged or lost"));
    for _ in 0..2 {
        let problems = site.json("cluster status")["problems"].to_string();
        assert!(problems.contains("every server: run-2;"), "{problems}");
    }
    site.json("delete run-2");
    assert_eq!(site.json("cluster status")["problems"], json!([]));
}

#[test]
fn the_status_of_a_home_names_an_open_trace_with_a_damaged_chunk_until_that_is_sent_again() {
    let site = Site::embedded();
    let upload = "generate ocean --name t --ranks 32 --steps 40 --part 0/2";
    site.json(upload);
    let pack = crate::accidents::files(&site.path("home/data/store/packs"));
    let pack = pack.iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(pack).unwrap();
    let at = bytes.len() / 2;
    bytes[at] ^= 1;
    fs::write(pack, bytes).unwrap();
    site.error("backup backups");
    let problems = site.json("cluster status")["problems"].to_string();
    assert!(problems.contains("open traces with damaged chunks"), "{problems}");
    site.json(upload);
    assert_eq!(site.json("cluster status")["problems"], json!([]));
}
