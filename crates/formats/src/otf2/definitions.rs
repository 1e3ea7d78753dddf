//! An archive's global definitions, reduced to what a replay needs: which locations are which
//! ranks, on which hosts, and what the regions and communicators are.

use std::path::Path;
use std::sync::Arc;

use ripplecast_trace::{CommId, MAX_RANKS, MpiCall, Op};
use rustc_hash::{FxHashMap, FxHashSet};

use super::anchor::Anchor;
use super::clock::Timer;
use super::devices::DeviceCall;
use super::file::{ChunkedFile, Damage, Fields};
use crate::ImportError;
use crate::import::refuse;

const ROLE_ARTIFICIAL: u8 = 31;
const PARADIGM_MPI: u8 = 4;
const UNDEFINED: u32 = u32::MAX;
/// Template instances have names of many kilobytes, which paths would multiply.
const MAX_NAME_BYTES: usize = 200;

pub(super) struct Definitions {
    pub timer: Timer,
    /// By world rank.
    pub processes: Vec<Process>,
    pub regions: Vec<Region>,
    /// A region's place in `regions`, by its number in the archive.
    pub region_index: FxHashMap<u32, u32>,
    /// The region of each calling context, which archives with stack unwinding enter instead.
    pub contexts: FxHashMap<u32, u32>,
    pub communicators: FxHashMap<u32, Communicator>,
    /// The communicator of each window and open file.
    pub handle_comms: FxHashMap<Handle, u32>,
}

/// An object that has collective calls of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Handle {
    Window(u32),
    File(u32),
}

pub(super) struct Process {
    pub host: String,
    pub main: Location,
    /// The other CPU threads.
    pub workers: Vec<Location>,
    pub gpu_streams: Vec<Location>,
}

#[derive(Clone, Copy)]
pub(super) struct Location {
    pub id: u64,
    pub stated_records: u64,
    kind: u8,
    group: u32,
}

pub(super) struct Region {
    pub name: String,
    /// `None` for a region of the program's own.
    pub function: Option<MpiCall>,
    pub device_call: Option<DeviceCall>,
    /// Whether the tracer made it up, and no code of the program ran in it.
    pub is_artificial: bool,
    pub is_step: bool,
    /// Whether another has the same name only because it is clipped.
    pub is_confused: bool,
}

pub(super) struct Communicator {
    pub id: CommId,
    pub members: Members,
}

/// World ranks, in the order of their ranks within a communicator.
#[derive(Clone)]
pub(super) enum Members {
    /// The process that uses it, alone.
    Own,
    Listed(Arc<[u32]>),
    /// The same, but records name peers by their world rank.
    Global(Arc<[u32]>),
    /// The two sides of an inter-communicator.
    Sides(Arc<[u32]>, Arc<[u32]>),
}

struct TreeNode {
    name: u32,
    class: u32,
    parent: u32,
}

struct RawRegion {
    id: u32,
    names: [u32; 2],
    role: u8,
    paradigm: u8,
}

struct RawComm {
    id: u32,
    name: u32,
    group: u32,
    /// The second group of an inter-communicator.
    remote: Option<u32>,
    parent: u32,
}

/// The records as they are, since they may refer to each other in any order.
#[derive(Default)]
struct Raw {
    timer: Option<Timer>,
    strings: FxHashMap<u32, String>,
    tree: FxHashMap<u32, TreeNode>,
    shared_memory: FxHashSet<u32>,
    /// The tree node of each location group.
    placement: FxHashMap<u32, u32>,
    locations: Vec<Location>,
    regions: Vec<RawRegion>,
    contexts: FxHashMap<u32, u32>,
    /// The MPI ranks' locations, or with `true` their location groups.
    world: Option<(Vec<u64>, bool)>,
    groups: FxHashMap<u32, Members>,
    /// By location group, those that it made. From OTF2 3 on, a GPU's streams have a group of their own.
    devices: FxHashMap<u32, Vec<u32>>,
    comms: Vec<RawComm>,
    handle_comms: FxHashMap<Handle, u32>,
}

impl Definitions {
    pub fn read(path: &Path, anchor: &Anchor, step: Option<&str>) -> Result<Self, ImportError> {
        const CURE: &str = "Copy the whole archive again";
        let name = path.display();
        if !path.try_exists().map_err(ImportError::io(path))? {
            refuse!("the archive's definitions, {name}, are missing. {CURE}");
        }
        let mut raw = Raw::default();
        ChunkedFile::new(path.to_owned(), anchor.definition_chunk_bytes)
            .each_definition(|kind, fields| raw.add(kind, fields))
            .map_err(|damage| damage.of(path, CURE))?;
        let Some((world, by_group)) = raw.world.take().filter(|world| !world.0.is_empty()) else {
            refuse!(
                "the archive has no MPI ranks: {name} defines {} locations and no MPI \
                 communicator. Ripplecast replays MPI jobs; trace one with MPI recording on",
                raw.locations.len()
            );
        };
        if world.len() > MAX_RANKS as usize {
            refuse!("the archive has {} ranks, and the limit is {MAX_RANKS}", world.len());
        }
        let invalid = |how| Damage::Invalid(how).of(path, CURE);
        let timer = raw.timer.ok_or_else(|| invalid("it gives no timer resolution"))?;
        let processes = raw.processes(&world, by_group);
        Ok(Self {
            timer,
            processes: processes.ok_or_else(|| invalid("a rank's location is not defined"))?,
            regions: raw.regions(step),
            region_index: raw.regions.iter().zip(0..).map(|(r, index)| (r.id, index)).collect(),
            communicators: raw.communicators(world.len()),
            contexts: raw.contexts,
            handle_comms: raw.handle_comms,
        })
    }
}

impl Raw {
    fn add(&mut self, kind: u8, mut f: Fields<'_>) -> Result<(), Damage> {
        match kind {
            5 => self.timer = Timer::new(f.number()?, f.number()?),
            10 => _ = self.strings.insert(f.id()?, f.text()?),
            12 => {
                let (id, name, class, parent) = (f.id()?, f.id()?, f.id()?, f.id()?);
                self.tree.insert(id, TreeNode { name, class, parent });
            }
            13 => {
                let (id, _name, _kind, node) = (f.id()?, f.id()?, f.byte()?, f.id()?);
                self.placement.insert(id, node);
                if let Some(creator) = f.id().ok().filter(|&creator| creator != UNDEFINED) {
                    self.devices.entry(creator).or_default().push(id);
                }
            }
            14 => {
                let (id, _name, kind) = (f.number()?, f.id()?, f.byte()?);
                let (stated_records, group) = (f.number()?, f.id()?);
                self.locations.push(Location { id, stated_records, kind, group });
            }
            15 => {
                let (id, name, _description, _kind) = (f.id()?, f.id()?, f.id()?, f.byte()?);
                let _source = (f.id()?, f.id()?, f.id()?);
                let (canonical, role) = (f.id().unwrap_or(name), f.byte().unwrap_or(0));
                let paradigm = f.byte().unwrap_or(0);
                self.regions.push(RawRegion { id, names: [name, canonical], role, paradigm });
            }
            18 => self.add_group(f)?,
            22 => {
                let (id, name, group, parent) = (f.id()?, f.id()?, f.id()?, f.id()?);
                self.comms.push(RawComm { id, name, group, remote: None, parent });
            }
            24 => {
                let (id, _name, comm) = (f.id()?, f.id()?, f.id()?);
                self.handle_comms.insert(Handle::Window(id), comm);
            }
            40 => {
                let (id, _name, _file, _paradigm) = (f.id()?, f.id()?, f.id()?, f.byte()?);
                let (_flags, comm) = (f.id()?, f.id()?);
                self.handle_comms.insert(Handle::File(id), comm);
            }
            27 => {
                if let (node, 1) = (f.id()?, f.byte()?) {
                    self.shared_memory.insert(node);
                }
            }
            34 => _ = self.contexts.insert(f.id()?, f.id()?),
            43 => {
                let (id, name, group, remote) = (f.id()?, f.id()?, f.id()?, Some(f.id()?));
                self.comms.push(RawComm { id, name, group, remote, parent: 0 });
            }
            _ => {}
        }
        Ok(())
    }

    fn add_group(&mut self, mut f: Fields<'_>) -> Result<(), Damage> {
        const LOCATIONS: u8 = 4;
        const RANKS: u8 = 5;
        const OWN: u8 = 6;
        const LOCATION_GROUPS: u8 = 7;
        let (id, _name, old_kind) = (f.id()?, f.id()?, f.byte()?);
        let members = (0..f.id()?).map(|_| f.number()).collect::<Result<Vec<u64>, _>>()?;
        let (kind, paradigm, flags) = match (f.len(), old_kind) {
            (1.., _) => (f.byte()?, f.byte()?, f.id()?),
            // Before OTF2 1.2, only MPI had such groups, and their kinds had other numbers.
            (_, 4) => (RANKS, PARADIGM_MPI, 0),
            (_, 5) => (OWN, PARADIGM_MPI, 0),
            (_, 6) => (LOCATIONS, PARADIGM_MPI, 0),
            _ => return Ok(()),
        };
        let ranks = || members.iter().map(|&rank| rank.min(UNDEFINED.into()) as u32).collect();
        match kind {
            _ if paradigm != PARADIGM_MPI => {}
            LOCATIONS | LOCATION_GROUPS => {
                // EZTrace gives the world's ranks and their locations the same group number.
                let all = Members::Listed((0..members.len() as u32).collect());
                self.groups.entry(id).or_insert(all);
                self.world = Some((members, kind == LOCATION_GROUPS));
            }
            RANKS if flags & 1 == 1 => _ = self.groups.insert(id, Members::Global(ranks())),
            RANKS => _ = self.groups.insert(id, Members::Listed(ranks())),
            OWN => _ = self.groups.insert(id, Members::Own),
            _ => {}
        }
        Ok(())
    }

    fn string(&self, id: u32) -> &str {
        self.strings.get(&id).map_or("", |text| text.trim())
    }

    fn processes(&self, world: &[u64], by_group: bool) -> Option<Vec<Process>> {
        const CPU_THREAD: u8 = 1;
        const GPU_STREAM: u8 = 2;
        let by_id: FxHashMap<u64, &Location> = self.locations.iter().map(|l| (l.id, l)).collect();
        let mut groups: FxHashMap<u32, Vec<Location>> = FxHashMap::default();
        self.locations.iter().for_each(|l| groups.entry(l.group).or_default().push(*l));
        let main = |&member: &u64| match by_group {
            true => groups.get(&(member as u32))?.iter().find(|l| l.kind == CPU_THREAD).copied(),
            false => by_id.get(&member).map(|&&location| location),
        };
        let mains: Vec<Location> = world.iter().map(main).collect::<Option<_>>()?;
        let is_main: FxHashSet<u64> = mains.iter().map(|main| main.id).collect();
        let (hosts, mut devices) = (self.hosts(&mains), self.devices.clone());
        let process = |(main, host): (Location, String)| {
            // Should ranks share a group, its other locations go to the first of them.
            let mut workers = groups.remove(&main.group).unwrap_or_default();
            let on_devices = devices.remove(&main.group).unwrap_or_default().into_iter();
            let on_devices = on_devices.flat_map(|group| groups.remove(&group).unwrap_or_default());
            let all = workers.iter().copied().chain(on_devices);
            let gpu_streams = all.filter(|l| l.kind == GPU_STREAM).collect();
            workers.retain(|other| other.kind == CPU_THREAD && !is_main.contains(&other.id));
            Process { host, main, workers, gpu_streams }
        };
        Some(mains.into_iter().zip(hosts).map(process).collect())
    }

    /// The tree from `node` upwards. The limit ends a tree that loops.
    fn ancestors(&self, node: u32) -> impl Iterator<Item = (u32, &TreeNode)> {
        let find = |id: u32| self.tree.get(&id).map(|node| (id, node));
        std::iter::successors(find(node), move |(_, node)| find(node.parent)).take(16)
    }

    /// Each rank's host: the tree node above it that is a compute node, or else its parent.
    fn hosts(&self, mains: &[Location]) -> Vec<String> {
        let is_host = |(id, node): &(u32, &TreeNode)| {
            self.shared_memory.contains(id) || self.string(node.class).eq_ignore_ascii_case("node")
        };
        let host = |main: &Location| {
            let parent = self.placement.get(&main.group).copied().unwrap_or(UNDEFINED);
            self.ancestors(parent).find(is_host).map_or(parent, |(id, _)| id)
        };
        let names = |host: u32| self.ancestors(host).map(|(_, node)| clip(self.string(node.name)));
        let hosts: Vec<u32> = mains.iter().map(host).collect();
        let mut owners: FxHashMap<_, u32> = FxHashMap::default();
        // Some machines name a node by its place in a rack, which other racks repeat.
        let unique = hosts.iter().all(|&h| *owners.entry(names(h).next()).or_insert(h) == h);
        let name = |&host: &u32| {
            let mut path: Vec<&str> = names(host).take(if unique { 1 } else { 16 }).collect();
            path.reverse();
            Some(path.join("."))
                .filter(|name| !name.is_empty())
                .unwrap_or(ripplecast_trace::host::UNKNOWN.to_owned())
        };
        hosts.iter().map(name).collect()
    }

    fn regions(&self, step: Option<&str>) -> Vec<Region> {
        // EZTrace marks no region as MPI's, so there the names have to tell.
        let marked = self.regions.iter().any(|region| region.paradigm == PARADIGM_MPI);
        // By clipped name, the only whole one.
        let mut wholes = FxHashMap::default();
        for whole in self.regions.iter().map(|raw| self.string(raw.names[0]).trim_end()) {
            wholes.entry(clip(whole)).or_insert(Some(whole)).take_if(|first| *first != whole);
        }
        let region = |raw: &RawRegion| {
            let names = raw.names.map(|id| self.string(id));
            let function = function(names[0], marked.then_some(raw.paradigm == PARADIGM_MPI));
            // A slash would split the name in two within a path.
            let name = clip(names[0]).replace('/', "|");
            let name = if name.is_empty() { format!("region {}", raw.id) } else { name };
            let is_step = step.is_some_and(|step| step == name || names.contains(&step));
            Region {
                name,
                function,
                device_call: DeviceCall::of(names[0]),
                is_artificial: raw.role == ROLE_ARTIFICIAL,
                is_step,
                is_confused: wholes.get(clip(names[0])) == Some(&None),
            }
        };
        self.regions.iter().map(region).collect()
    }

    fn communicators(&self, ranks: usize) -> FxHashMap<u32, Communicator> {
        let listed = |group: u32| match self.groups.get(&group)? {
            Members::Listed(ranks) | Members::Global(ranks) => Some(ranks.clone()),
            _ => None,
        };
        let has_all = |comm: &&RawComm| listed(comm.group).is_some_and(|g| g.len() == ranks);
        let all = || self.comms.iter().filter(has_all);
        let world = (all().find(|comm| self.string(comm.name) == "MPI_COMM_WORLD"))
            .or_else(|| all().find(|comm| comm.parent == UNDEFINED));
        let communicator = |comm: &RawComm| {
            let members = match comm.remote {
                Some(remote) => Members::Sides(listed(comm.group)?, listed(remote)?),
                None => self.groups.get(&comm.group)?.clone(),
            };
            let is_world = world.is_some_and(|world| world.id == comm.id);
            let id = if is_world { CommId::WORLD } else { CommId(u64::from(comm.id) + 1) };
            Some((comm.id, Communicator { id, members }))
        };
        self.comms.iter().filter_map(communicator).collect()
    }
}

/// The MPI function that a region stands for. An archive that marks regions says if it `is_mpi`.
fn function(name: &str, is_mpi: Option<bool>) -> Option<MpiCall> {
    let lower = name.to_ascii_lowercase();
    match (MpiCall::word(name), is_mpi) {
        _ if name == "TRACE BUFFER FLUSH" => Some(MpiCall::plain(Op::Flush)),
        (_, Some(false)) | (None, None) => None,
        // TAU gives the place in the source of the program's own functions only.
        (Some(word), _) if name.contains("[{") => MpiCall::of_word(&word),
        (Some(_), _) => MpiCall::named(name),
        // TAU marks any name with these letters, and Score-P 1 all from MPI_Init to MPI_Finalize.
        _ if lower.contains("mpi") || name == "PARALLEL" => None,
        _ => MpiCall::named(&format!("mpi_{lower}")).or(Some(MpiCall::UNKNOWN)),
    }
}

fn clip(name: &str) -> &str {
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].trim_end()
}
