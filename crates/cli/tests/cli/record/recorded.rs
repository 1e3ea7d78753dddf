//! Reads back from a spool what a rank recorded.

use std::collections::BTreeMap;

use ripplecast_agent::spool::{SendOptions, Spool};
use ripplecast_trace::{ChunkBody, MemoryTrace, Op, Part, PartKind, RankId, RegionKey};

use crate::support::{Site, int};

/// One rank's calls, the time that it was not running, and its counters.
#[derive(Default)]
pub struct Recorded {
    pub calls: Vec<(String, Op, Vec<Part>)>,
    pub absences: Vec<(Op, Part)>,
    /// How often it waited for its agent, which depends on the host's load.
    pub flushes: usize,
    pub counters: BTreeMap<String, u64>,
}

impl Recorded {
    pub fn new(site: &Site, spool: &str, rank: u32) -> Self {
        Self::read(site, spool, rank, SendOptions::default())
    }

    /// The first rank of a job that was cut off.
    pub fn partial(site: &Site, spool: &str) -> Self {
        Self::read(site, spool, 0, SendOptions { partial: true, ..SendOptions::default() })
    }

    fn read(site: &Site, spool: &str, rank: u32, options: SendOptions) -> Self {
        let trace = MemoryTrace::default();
        let spool = Spool::open(&site.path(spool)).unwrap();
        spool.send(options, &trace, &|_, _| ()).unwrap();
        let (mut recorded, mut paths) = (Self::default(), BTreeMap::new());
        for chunk in trace.chunks(RankId(rank)) {
            let body = ChunkBody::decode(&chunk.bytes).unwrap();
            paths.extend(body.notes.regions.iter().map(|path| (RegionKey::of(path), path.clone())));
            for (name, count) in &body.notes.counters {
                *recorded.counters.entry(name.clone()).or_default() += count;
            }
            for event in body.events() {
                if let Op::Compute | Op::OffCpu(_) | Op::Resume = event.op {
                    recorded.absences.extend(event.parts.iter().map(|&part| (event.op, part)));
                } else if event.op == Op::Flush {
                    recorded.flushes += 1;
                } else {
                    let region = paths.get(&event.region).cloned().unwrap_or_default();
                    recorded.calls.push((region, event.op, event.parts.to_vec()));
                }
            }
        }
        recorded
    }

    pub fn parts(&self, region: &str) -> impl Iterator<Item = &Part> {
        self.calls.iter().filter(move |call| call.0 == region).flat_map(|call| &call.2)
    }

    pub fn ops(&self, region: &str) -> String {
        let calls = self.calls.iter().filter(|call| call.0 == region);
        calls.map(|call| call.1.word()).collect::<Vec<_>>().join(" ")
    }

    /// The parts other than plain completions, as "kind peer tag bytes".
    pub fn listing(&self, region: &str) -> String {
        let line = |part: &Part| {
            let kind = format!("{:?}", part.kind).replace("Collective(", "").replace(')', "");
            format!("{kind} {} {} {}", part.peer.0 as i32, part.tag, part.bytes)
        };
        let parts = self.parts(region).filter(|part| part.kind != PartKind::Complete);
        parts.map(line).collect::<Vec<_>>().join(", ")
    }

    pub fn assert_every_request_ends_once(&self) {
        let mut open = std::collections::BTreeSet::new();
        for part in self.calls.iter().flat_map(|call| &call.2) {
            use PartKind::{Cancelled, Complete, Freed, Matched, MatchedRecv};
            match (part.request, part.kind) {
                (None, _) => {}
                (Some(number), Complete | Matched | Cancelled | Freed) => {
                    assert!(open.remove(&number))
                }
                (Some(number), MatchedRecv) => assert!(open.contains(&number)),
                (Some(number), _) => assert!(open.insert(number)),
            }
        }
        assert!(open.is_empty());
    }
}

/// Records into a spool of the same name, imports that, and returns the count of messages.
pub fn record(site: &Site, name: &str, job: &str) -> i64 {
    let health = &site.json(&format!("record --name {name} --spool {name} -- {job}"))["health"];
    assert_eq!(health["unmatched"], 0, "{health}");
    int(&health["messages"])
}
