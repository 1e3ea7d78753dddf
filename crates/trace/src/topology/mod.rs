//! The switches between a job's nodes, in the form of Slurm's `topology.conf`.

mod conf;
mod fabric;
mod lists;
mod suspects;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};

use self::conf::Entry;
pub use self::fabric::{Crossing, Fabric, Levels};
pub use self::suspects::{SlowPart, TimedPath};
use crate::words;

/// Its lists may name no more than this together.
const MAX_NAMES: u64 = 1 << 21;

/// A switch's place in its topology. Each takes a line, so there are never too many.
type SwitchId = u16;
const _: () = assert!(Topology::MAX_BYTES / "SwitchName=a".len() < SwitchId::MAX as usize);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Switch {
    name: String,
    /// The list, unexpanded.
    hosts: String,
    children: Vec<SwitchId>,
}

/// A whole machine's. Questions go to a job's part of it, its [`Fabric`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// In the order of their names.
    switches: Vec<Switch>,
    /// Each comes after all that lie below it.
    upwards: Vec<SwitchId>,
}

impl Topology {
    /// The most that its text may have.
    pub const MAX_BYTES: usize = 256 << 10;
    /// The most memory that it takes to read one.
    pub const MAX_READING_BYTES: u64 = 16 << 20;

    pub fn read(text: &str) -> Result<Self, String> {
        if text.len() > Self::MAX_BYTES {
            return Err("a topology has at most 256 KiB; use host lists, as in cn[1-64]".into());
        }
        let (mut entries, mut room, mut has_hosts) = (BTreeMap::new(), MAX_NAMES, false);
        for (number, line) in conf::lines(text) {
            let mut add = || {
                let Entry { name, nodes, switches } = Entry::read(&line)?;
                let hosts = lists::count(&nodes)?;
                has_hosts |= hosts > 0;
                room = (room.checked_sub(hosts.saturating_add(lists::count(&switches)?)))
                    .ok_or_else(|| format!("the lists have over {MAX_NAMES} names"))?;
                match entries.insert(name.clone(), (nodes, switches)) {
                    Some(_) => {
                        Err(format!("the switch {:?} has a line already", words::shorten(&name)))
                    }
                    None => Ok(()),
                }
            };
            add().map_err(|cause| format!("line {number} of the topology: {cause}"))?;
        }
        let ids = HashMap::<&str, SwitchId>::from_iter(entries.keys().map(String::as_str).zip(0..));
        let switch = |(name, (hosts, list)): (&String, &(String, String))| {
            let (mut children, mut unknown) = (Vec::new(), None);
            lists::for_each(list, |child| match ids.get(child) {
                Some(&id) => children.push(id),
                None => _ = unknown.get_or_insert_with(|| child.to_owned()),
            });
            if let Some(child) = unknown {
                return Err(format!(
                    "the topology names the switch {child:?}, and has no line for it"
                ));
            }
            children.sort_unstable();
            children.dedup();
            children.shrink_to_fit();
            Ok(Switch { name: name.clone(), hosts: hosts.clone(), children })
        };
        let switches = entries.iter().map(switch).collect::<Result<Vec<_>, _>>()?;
        if !has_hosts {
            return Err("the topology has no line such as `SwitchName=s0 Nodes=cn[0-15]`".into());
        }
        Ok(Self { upwards: sort_upwards(&switches)?, switches })
    }

    /// About what it takes to keep.
    pub fn memory_bytes(&self) -> usize {
        let lists = |own: &Switch| own.name.len() + own.hosts.len() + size_of_val(&*own.children);
        self.switches.iter().map(|own| 2 * size_of::<Switch>() + lists(own)).sum()
    }

    /// It is an error if the topology lacks the switch or one of the hosts.
    pub fn crossing(&self, name: &str, hosts: &[&str]) -> Result<Crossing, String> {
        let Ok(id) = self.switches.binary_search_by(|own| own.name.as_str().cmp(name)) else {
            let near = words::near_names(name, self.switches.iter().map(|own| own.name.as_str()));
            return Err(format!("the topology has no switch {name:?}; the nearest are {near}"));
        };
        Ok(self.fabric(hosts)?.crossing(id as SwitchId))
    }
}

fn sort_upwards(switches: &[Switch]) -> Result<Vec<SwitchId>, String> {
    let (mut order, mut is_begun, mut is_done) =
        (Vec::new(), vec![false; switches.len()], vec![false; switches.len()]);
    for top in 0..switches.len() {
        let mut path = vec![(top, switches[top].children.iter())];
        while let Some((id, children)) = path.last_mut().filter(|_| !is_done[top]) {
            is_begun[*id] = true;
            match children.map(|&child| usize::from(child)).find(|&child| !is_done[child]) {
                Some(child) if is_begun[child] => {
                    let name = words::shorten(&switches[child].name);
                    return Err(format!(
                        "the topology's switch {name:?} lies below itself; list only lower switches in Switches="
                    ));
                }
                Some(child) => path.push((child, switches[child].children.iter())),
                None => {
                    is_done[*id] = true;
                    order.push(*id as SwitchId);
                    path.pop();
                }
            }
        }
    }
    Ok(order)
}
