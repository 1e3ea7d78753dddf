//! Where in the program's source events lie.
//!
//! A call's path is its own stack, and a compute block's that of the call or mark which ends it. A
//! chunk lists the paths of its long events and of the call before each, and of the first short event
//! at each place. Each path is spelt out once a rank, and later named by that event's number.

use serde::{Deserialize, Serialize};

use crate::{ChunkBody, Nanos};

/// One call on a rank's stack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CallSite {
    pub function: String,
    /// The source file, or without debug information the program or library.
    pub file: Option<String>,
    pub line: Option<u32>,
}

impl CallSite {
    /// A path in words: "sum (ocean.c:20), from physics (ocean.c:44), from main (ocean.c:54)".
    pub fn describe(path: &[Self]) -> String {
        const MOST_FRAMES: usize = 4;
        let more = (path.len() > MOST_FRAMES).then(|| "...".to_owned());
        Vec::from_iter(path.iter().take(MOST_FRAMES).map(Self::to_string).chain(more))
            .join(", from ")
    }
}

/// "halo (ocean.c:41)", or only the function if the line is not known.
impl std::fmt::Display for CallSite {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.file.as_deref().and_then(|file| file.rsplit('/').next()).zip(self.line) {
            Some((file, line)) => write!(f, "{} ({file}:{line})", self.function),
            None => f.write_str(&self.function),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallPath {
    /// Innermost first. Empty if it is not known.
    Frames(Vec<CallSite>),
    /// That of the rank's event with this number, which has the frames.
    SameAs(u64),
}

impl CallPath {
    /// Events of this length are long.
    pub const LONG: Nanos = Nanos(500_000);

    pub(crate) fn text_bytes(&self) -> usize {
        let Self::Frames(frames) = self else { return 0 };
        frames
            .iter()
            .flat_map(|site| site.file.iter().chain([&site.function]))
            .map(String::len)
            .sum()
    }
}

impl ChunkBody {
    /// The path that is listed for an event, by its index.
    pub fn listed_path(&self, index: usize) -> Option<&CallPath> {
        let found = self.notes.paths.binary_search_by_key(&index, |(at, _)| *at as usize);
        found.ok().map(|at| &self.notes.paths[at].1)
    }

    /// The paths that an event may have.
    pub fn possible_paths(&self, index: usize) -> Vec<&CallPath> {
        if let Some(own) = self.listed_path(index) {
            return vec![own];
        }
        let place = |at: usize| {
            (at < self.len())
                .then(|| (std::mem::discriminant(&self.event(at).op), self.event(at).region))
        };
        let mut all = Vec::new();
        for (at, path) in &self.notes.paths {
            if place(*at as usize) == place(index) && !all.contains(&path) {
                all.push(path);
            }
        }
        all
    }
}
