use proptest::prelude::*;

use super::*;

const TREE: &str = "# Two racks\nSwitchName=s0 Nodes=cn[08-09] LinkSpeed=100\n\
    switchname=s1 nodes=cn10,cn[11]\nSwitchName=top \\\n Switches=s[0-1]\n";
const HOSTS: [&str; 4] = ["cn08", "cn09.example.org", "cn10", "cn11"];

#[test]
fn a_switch_divides_the_hosts_below_it_into_branches() {
    let crossing = |text: &str, name| Topology::read(text).unwrap().crossing(name, &HOSTS);
    let [top, leaf] = ["top", "s0"].map(|name| crossing(TREE, name).unwrap());
    assert_eq!(top.branches, [Some(0), Some(0), Some(1), Some(1)]);
    assert_eq!(leaf.branches, [Some(0), Some(1), None, None]);
    let fat = format!("{TREE}SwitchName=spare Switches=s0,s1");
    let twins = ["top", "s0"].map(|name| crossing(&fat, name).unwrap().has_twin);
    assert_eq!((top.has_twin, leaf.has_twin, twins), (false, false, [true, false]));
    assert!(crossing(TREE, "s2").is_err() && crossing("SwitchName=a Nodes=cn08", "a").is_err());
}

#[test]
fn a_value_may_be_quoted() {
    let plain = Topology::read("SwitchName=s0 Nodes=cn[08-09],x LinkSpeed=1").unwrap();
    assert_eq!(Topology::read(r#"SwitchName="s0" Nodes="cn[08-09],x" LinkSpeed="1""#), Ok(plain));
}

#[test]
fn each_form_that_slurm_reads_gives_the_same_tree() {
    for first in [
        "SwitchName=s0 Nodes=cn08,\\\ncn09",
        "SwitchName=s0 Nodes=cn[08-\\\n09]",
        "SwitchName=s0 \\ \n Nodes=cn[08-09]",
        "SwitchName=s0\\\nNodes=cn[08-09]",
        "SwitchName=s0 \\ # a rack\n Nodes=cn[08-09]",
        "SwitchName=s0 \\\r\n Nodes=cn[08-09]\r",
        "SwitchName = s0 Nodes = cn[08-09],",
        "SwitchName=s0 Nodes=\"cn08, cn09\"",
        "#   top\n#  /   \\\nSwitchName=s0 Nodes=cn[08-09]",
        "\u{feff}SwitchName=s0 Nodes=cn[08-09]",
        "SwitchName=empty\nSwitchName=bare Nodes= LinkSpeed=1\nSwitchName=s0 Nodes=cn[08-09]",
    ] {
        let text =
            format!("{first}\nSwitchName=s1 Nodes=cn[10-11]\nSwitchName=top Switches=s[0-1]");
        let top = Topology::read(&text).and_then(|all| all.crossing("top", &HOSTS));
        assert_eq!(top.map(|top| top.branches), Ok([0, 0, 1, 1].map(Some).into()), "{first}");
    }
}

#[test]
fn what_is_no_topology_is_refused() {
    let twice = "SwitchName=a Nodes=x\nSwitchName=a Nodes=y";
    let circle = "SwitchName=a Nodes=x Switches=b\nSwitchName=b Switches=a";
    let huge = "SwitchName=a Nodes=a[0-4000000000]";
    for text in [
        "",
        "Nodes=a",
        "SwitchName=a",
        "SwitchName=a Switches=b",
        "BlockName=b",
        twice,
        circle,
        huge,
    ] {
        assert!(Topology::read(text).is_err(), "{text}");
    }
    let late = Topology::read("SwitchName=a \\\n Nodes=x\nInclude more.conf").unwrap_err();
    assert!(late.starts_with("line 3 "), "{late}");
}

#[test]
fn a_host_on_two_leaves_changes_no_other_path() {
    let text = "SwitchName=s0 Nodes=n[0-1]\nSwitchName=s1 Nodes=n[2-3]\nSwitchName=s2 Nodes=n[1-2]\n\
        SwitchName=top Switches=s[0-2]";
    let top = Topology::read(text).unwrap().crossing("top", &["n0", "n1", "n2", "n3"]).unwrap();
    let pairs = [(0, 1), (1, 2), (2, 3), (0, 2), (1, 3)];
    assert_eq!(
        pairs.map(|(one, other)| top.is_between(one, other)),
        [false, false, false, true, true]
    );
}

/// Every way up from a host, in a network of layers in which each switch has a mask of the layer below.
fn ways_up(layers: &[[u8; 4]; 3], host: usize) -> Vec<Vec<(usize, usize)>> {
    let (mut all, mut ways) = (Vec::new(), vec![(host, Vec::new())]);
    for (level, masks) in layers.iter().enumerate() {
        let longer = ways.iter().flat_map(|(below, way): &(usize, Vec<_>)| {
            let parents = (0..4).filter(move |&at| masks[at] >> below & 1 == 1);
            parents.map(move |at| (at, [way.clone(), vec![(level, at)]].concat()))
        });
        ways = longer.collect();
        all.extend(ways.iter().map(|way| way.1.clone()));
    }
    all
}

proptest! {
    #[test]
    fn a_switch_is_between_two_hosts_if_a_shortest_path_has_it(mut layers: [[u8; 4]; 3]) {
        (0..8).for_each(|host| layers[0][host / 2] |= 1 << host);
        let mut text = String::new();
        for (level, at) in (0..3).flat_map(|level| (0..4).map(move |at| (level, at))) {
            let (key, count) = if level == 0 { ("Nodes", 8) } else { ("Switches", 4) };
            let below = (0..count).filter(|bit| layers[level][at] >> bit & 1 == 1);
            let list = String::from_iter(below.map(|bit| format!("l{level}n{bit},")));
            text += &format!("SwitchName=l{}n{at} {key}={list}\n", level + 1);
        }
        let (topology, hosts) = (Topology::read(&text).unwrap(), Vec::from_iter((0..8).map(|at| format!("l0n{at}"))));
        let hosts = Vec::from_iter(hosts.iter().map(String::as_str));
        for (level, at) in (0..3).flat_map(|level| (0..4).map(move |at| (level, at))) {
            let crossing = topology.crossing(&format!("l{}n{at}", level + 1), &hosts).unwrap();
            for (one, other) in (0..8).flat_map(|one| (0..one).map(move |other| (one, other))) {
                let (ups, downs) = (ways_up(&layers, one), ways_up(&layers, other));
                let joined = ups.iter().flat_map(|up| downs.iter().filter(|down| down.last() == up.last()).map(move |down| [&up[..], down].concat()));
                let paths = Vec::from_iter(joined);
                if let Some(least) = paths.iter().map(Vec::len).min() {
                    let is_on_one = paths.iter().any(|path| path.len() == least && path.contains(&(level, at)));
                    prop_assert_eq!(crossing.is_between(one as u32, other as u32), is_on_one);
                }
            }
        }
    }
}

#[test]
fn millions_of_long_names_are_neither_kept_nor_made_before_a_refusal() {
    let name = "n".repeat(240);
    let topology = Topology::read(&format!("SwitchName=s0 Nodes={name}[1-2000000]")).unwrap();
    assert!(topology.memory_bytes() < 1000);
    assert!(topology.crossing("s0", &[&format!("{name}1999999")]).is_ok());
    let garbled = format!("SwitchName=s0 Nodes=cn[1-2000000]{}", "x".repeat(250_000));
    assert!(Topology::read(&garbled).is_err());
}

/// Three levels of switches with 64 ports, and 1,024 hosts in a pod.
fn fat_tree(pods: u32) -> Topology {
    let mut text = String::new();
    for (pod, at) in (0..pods).flat_map(|pod| (0..32).map(move |at| (pod, at))) {
        let first = (pod * 32 + at) * 32;
        text += &format!("SwitchName=l{pod}x{at} Nodes=[{first}-{}]\n", first + 31);
        text += &format!("SwitchName=s{pod}x{at} Switches=l{pod}x[0-31]\n");
    }
    text.extend(
        (0..1024).map(|at| format!("SwitchName=c{at} Switches=s[0-{}]x{}\n", pods - 1, at % 32)),
    );
    Topology::read(&text).unwrap()
}

#[test]
fn a_large_machine_costs_a_job_no_more_tries_than_its_own_part() {
    let hosts = Vec::from_iter((0..2048).map(|at| at.to_string()));
    let hosts = Vec::from_iter(hosts.iter().map(String::as_str));
    let tries = [2, 64].map(|pods| {
        let (topology, tries) = (fat_tree(pods), std::cell::Cell::new(0));
        let count = |_: &dyn Fn([usize; 2]) -> bool| Some(tries.replace(tries.get() + 1));
        topology.fabric(&hosts).unwrap().best_parts_near([0, 2047], count);
        tries.get()
    });
    // Two hosts' links, and two leaves, two pods' spines and the cores, each with its links upwards.
    assert_eq!(tries, [12, 12]);
}
