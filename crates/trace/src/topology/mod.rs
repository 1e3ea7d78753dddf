//! The switches between a job's nodes, in the form of Slurm's `topology.conf`.

mod suspects;

use std::collections::{BTreeMap, BTreeSet};

pub use self::suspects::{SlowPart, TimedPath};
use crate::{host, words};

/// Host lists may name no more than this together.
const MAX_NAMES: usize = 1 << 21;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Switch {
    /// Without their domains.
    hosts: Vec<String>,
    switches: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    switches: BTreeMap<String, Switch>,
}

/// Which paths go through one switch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Crossing {
    /// For each host that was asked about and lies below it, the branch that it is on. A path goes through
    /// the switch unless both its ends are on one branch, or neither is on any.
    pub branches: Vec<Option<u32>>,
    /// Whether another switch serves some of the same hosts beside it, so that a path may avoid it.
    pub has_twin: bool,
}

impl Topology {
    /// The most that its text may have.
    pub const MAX_BYTES: usize = 256 << 10;

    pub fn read(text: &str) -> Result<Self, String> {
        if text.len() > Self::MAX_BYTES {
            return Err("a topology has at most 256 KiB; use host lists, as in cn[1-64]".into());
        }
        let (mut all, mut room) = (Self::default(), MAX_NAMES);
        for (number, line) in (1..).zip(text.replace("\\\n", " ").lines()) {
            let line = line.split('#').next().unwrap_or_default();
            all.add(line, &mut room)
                .map_err(|cause| format!("line {number} of the topology: {cause}"))?;
        }
        let mut named = all.switches.values().flat_map(|own| &own.switches);
        if let Some(name) = named.find(|name| !all.switches.contains_key(*name)) {
            return Err(format!("the topology names the switch {name:?}, and has no line for it"));
        }
        match all.switches.is_empty() {
            true => Err("the topology has no line such as `SwitchName=s0 Nodes=cn[0-15]`".into()),
            false => Ok(all),
        }
    }

    fn add(&mut self, line: &str, room: &mut usize) -> Result<(), String> {
        let (mut name, mut switch) = (None, Switch::default());
        for word in line.split_whitespace() {
            let (key, value) = word.split_once('=').unwrap_or((word, ""));
            let value =
                value.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(value);
            match key.to_ascii_lowercase().as_str() {
                "switchname" => name = Some(value.to_owned()),
                "nodes" => {
                    let hosts = expand(value, room)?;
                    switch.hosts = hosts.iter().map(|it| host::split(it).0.to_owned()).collect();
                }
                "switches" => switch.switches = expand(value, room)?,
                "linkspeed" => {}
                _ => {
                    let key = words::shorten(key);
                    return Err(format!(
                        "{key:?} is none of SwitchName, Nodes, Switches and LinkSpeed"
                    ));
                }
            }
        }
        match name.filter(|name| !name.is_empty()) {
            None if line.trim().is_empty() => Ok(()),
            None => Err("it needs a SwitchName".into()),
            Some(_) if switch == Switch::default() => Err("it needs Nodes or Switches".into()),
            Some(name) => match self.switches.insert(name.clone(), switch) {
                Some(_) => Err(format!("the switch {name:?} has a line already")),
                None => Ok(()),
            },
        }
    }

    /// A switch and all below it.
    fn below<'a>(&'a self, name: &'a str) -> BTreeSet<&'a str> {
        let (mut all, mut next) = (BTreeSet::new(), vec![name]);
        while let Some(name) = next.pop() {
            if all.insert(name) {
                next.extend(self.switches[name].switches.iter().map(String::as_str));
            }
        }
        all
    }

    fn hosts_below<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a str> {
        self.below(name).into_iter().flat_map(|own| &self.switches[own].hosts).map(String::as_str)
    }

    /// It is an error if the topology lacks the switch or one of the hosts.
    pub fn crossing(&self, name: &str, hosts: &[&str]) -> Result<Crossing, String> {
        let Some(switch) = self.switches.get(name) else {
            let near = words::near_names(name, self.switches.keys().map(String::as_str));
            return Err(format!("the topology has no switch {name:?}; the nearest are {near}"));
        };
        let known =
            BTreeSet::from_iter(self.switches.values().flat_map(|own| &own.hosts).map(|it| &**it));
        if let Some(host) = hosts.iter().find(|host| !known.contains(host::split(host).0)) {
            return Err(format!("the topology does not have the job's host {host:?}"));
        }
        let mut branch_of = BTreeMap::from_iter(switch.hosts.iter().map(String::as_str).zip(0..));
        for (child, branch) in switch.switches.iter().zip(switch.hosts.len() as u32..) {
            // Children that serve the same hosts are one branch.
            let shared = self.hosts_below(child).find_map(|host| branch_of.get(host).copied());
            branch_of.extend(self.hosts_below(child).map(|host| (host, shared.unwrap_or(branch))));
        }
        let own = self.below(name);
        let is_twin = |(other, theirs): (&String, &Switch)| {
            let shares = theirs.hosts.iter().any(|host| branch_of.contains_key(&**host))
                || theirs.switches.iter().any(|child| own.contains(&**child));
            shares && !own.contains(&**other) && !self.below(other).contains(name)
        };
        let branches = hosts.iter().map(|host| branch_of.get(host::split(host).0).copied());
        Ok(Crossing { branches: branches.collect(), has_twin: self.switches.iter().any(is_twin) })
    }
}

/// The names in a list such as `login,rack[1-2]-n[01-16,20]`.
fn expand(list: &str, room: &mut usize) -> Result<Vec<String>, String> {
    let malformed = || format!("{:?} is no list such as cn[0-15,20]", words::shorten(list));
    let (mut all, mut begun, mut rest) = (Vec::new(), vec![String::new()], list);
    loop {
        let at = rest.find([',', '[']).unwrap_or(rest.len());
        begun.iter_mut().for_each(|name| name.push_str(&rest[..at]));
        if begun.iter().any(|name| name.len() > 255) {
            return Err(malformed());
        }
        let Some(within) = rest[at..].strip_prefix('[') else {
            all.extend(std::mem::replace(&mut begun, vec![String::new()]));
            let Some(after) = rest.get(at + 1..) else { break };
            rest = after;
            continue;
        };
        let (ranges, after) = within.split_once(']').ok_or_else(malformed)?;
        let mut longer = Vec::new();
        for name in &begun {
            for range in ranges.split(',') {
                let (first, last) = range.split_once('-').unwrap_or((range, range));
                let numbers = first.parse::<u32>().ok().zip(last.parse().ok());
                let (from, to) = numbers.filter(|(from, to)| from <= to).ok_or_else(malformed)?;
                *room = (room.checked_sub((to - from) as usize + 1))
                    .ok_or_else(|| format!("its lists have over {MAX_NAMES} names"))?;
                let width = first.len().min(32);
                longer.extend((from..=to).map(|number| format!("{name}{number:0width$}")));
            }
        }
        (begun, rest) = (longer, after);
    }
    if all.iter().any(|name| name.is_empty() || name.contains([']', '"'])) {
        Err(malformed())
    } else {
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TREE: &str = "# Two racks\nSwitchName=s0 Nodes=cn[08-09] LinkSpeed=100\n\
        switchname=s1 nodes=cn10,cn[11]\nSwitchName=top \\\n Switches=s[0-1]\n";
    const HOSTS: [&str; 4] = ["cn08", "cn09.example.org", "cn10", "cn11"];

    #[test]
    fn lists_keep_their_padding_and_multiply() {
        let names = expand("a,r[1-2]n[09-10,7]", &mut { MAX_NAMES }).unwrap();
        assert_eq!(names, ["a", "r1n09", "r1n10", "r1n7", "r2n09", "r2n10", "r2n7"]);
        for list in ["", "a,", "a[1", "a[2-1]", "a[x]", "a]", "\"a", "a[0-4000000000]"] {
            assert!(expand(list, &mut { MAX_NAMES }).is_err(), "{list}");
        }
    }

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
        assert_eq!(
            Topology::read(r#"SwitchName="s0" Nodes="cn[08-09],x" LinkSpeed="1""#),
            Ok(plain)
        );
    }

    #[test]
    fn what_is_no_topology_is_refused() {
        let twice = "SwitchName=a Nodes=x\nSwitchName=a Nodes=y";
        for text in ["", "Nodes=a", "SwitchName=a", "SwitchName=a Switches=b", "BlockName=b", twice]
        {
            assert!(Topology::read(text).is_err(), "{text}");
        }
    }
}
