//! Steps as the visits to one region of a trace that is already stored.

use ripplecast_trace::{ChunkBody, RegionKey, Step};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// How the recorder names the compute that leads up to a function's call.
const LEAD_UP: &str = "before ";

/// The last of the ways to count visits.
pub(super) const BY_MARKS: usize = 2;

/// Follows one rank into and out of a region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Visits {
    name: String,
    /// The paths through the region, and whether each only leads up to it.
    paths: FxHashMap<RegionKey, bool>,
    /// Whether the rank is in the region, and how often it has entered: without and with the compute
    /// that leads up to it, and if each of the trace's own steps begins a visit.
    inside: [bool; 3],
    pub entered: [u32; 3],
    mark: Step,
}

impl Visits {
    pub fn new(name: &str) -> Self {
        let (paths, inside, entered) = Default::default();
        Self { name: name.trim_matches('/').to_owned(), paths, inside, entered, mark: Step::NONE }
    }

    /// Learns the regions that a chunk brings in. It comes before the chunk's events.
    pub fn learn(&mut self, body: &ChunkBody) {
        for path in &body.notes.regions {
            let is_on = |prefix| format!("/{path}/").contains(&format!("/{prefix}{}/", self.name));
            if is_on("") || is_on(LEAD_UP) {
                self.paths.insert(RegionKey::of(path), !is_on(""));
            }
        }
    }

    /// Takes the next event's region and marked step, and says in each way whether it is in a visit.
    pub fn push(&mut self, region: RegionKey, mark: Step) -> [bool; 3] {
        let leads_up = self.paths.get(&region);
        let now = [
            leads_up == Some(&false),
            leads_up.is_some(),
            leads_up.is_some() && mark != Step::NONE,
        ];
        self.inside[BY_MARKS] &= std::mem::replace(&mut self.mark, mark) == mark;
        for (entered, (now, before)) in self.entered.iter_mut().zip(now.iter().zip(self.inside)) {
            *entered = entered.saturating_add((*now && !before).into());
        }
        self.inside = now;
        now
    }
}
