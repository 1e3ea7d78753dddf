//! Times changes, copies and snapshots of a catalogue as it grows to 200,000 traces and a million what-ifs.
//!
//! The entries are made up, with the sizes of a small job's.

use std::time::Instant;

use ripplecast_common::{RunId, TraceId};
use ripplecast_control::*;
use ripplecast_net::memory::Dice;
use ripplecast_store::{BlobRef, Owner, Seal};
use ripplecast_trace::ChunkHash;

struct Site {
    catalogue: Catalogue,
    dice: Dice,
}

impl Site {
    fn apply(&mut self, command: Command) -> Outcome {
        // As on a server, where a reader has the version before.
        let _held = self.catalogue.clone();
        self.catalogue.apply(&Change { unix_ms: 0, command }).expect("there is room")
    }

    fn text(&self, random_words: usize, common_bytes: usize) -> String {
        let random = (0..random_words).map(|_| format!("{:016x}", self.dice.roll()));
        let common = Dice::new(0);
        random.chain((0..common_bytes / 16).map(|_| format!("{:016x}", common.roll()))).collect()
    }

    fn end(&mut self, job: JobId, result: String, then: Option<Submission>) {
        let (fence, result) = (self.catalogue.jobs[&job].fence(), result.into());
        self.apply(Command::End { fence, ending: Ok(Finished { result, then }) });
    }

    fn submission(&self) -> Submission {
        let (spec, identity, key) = (self.text(0, 96), self.text(4, 0), Some(self.text(2, 0)));
        Submission { spec, identity, key, ..Submission::default() }
    }

    fn build(&mut self, trace: TraceId) {
        let root = BlobRef {
            owner: Owner::Trace(trace.0),
            hash: ChunkHash::of(&trace.0.to_le_bytes()),
            bytes: 18,
        };
        let seal =
            Seal { root, ranks: 16, missing_ranks: 0, chunks: 16, events: 1280, bytes: 4000 };
        let seal = postcard::to_stdvec(&seal).expect("a seal serialises").into();
        self.apply(Command::SealTrace {
            by: Caller::admin(),
            trace,
            seal,
            stored_bytes: 4000,
            needs: Needs::default(),
        });
        self.end(JobId::Build(trace), self.text(12, 400), Some(self.submission()));
        let run = self.catalogue.traces[&trace].recorded_run.expect("it was queued");
        self.end(JobId::Run(run), self.text(10, 160), None);
    }

    fn import(&mut self) -> TraceId {
        let create = Command::CreateTrace {
            by: Caller::admin(),
            name: self.text(1, 0),
            header: Default::default(),
        };
        let trace = self.apply(create).trace();
        self.build(trace);
        trace
    }

    fn what_if(&mut self, trace: TraceId) -> RunId {
        let run = self
            .apply(Command::Submit { by: Caller::admin(), trace, submission: self.submission() })
            .run();
        self.end(JobId::Run(run), self.text(10, 160), None);
        run
    }

    fn watch(&mut self, source: TraceId) {
        let order = SnapshotOrder { source, name: None, temporary: true, key: None };
        let trace = self.apply(Command::BeginSnapshot { by: Caller::admin(), order }).trace();
        self.build(trace);
        self.apply(Command::DeleteTrace { by: Caller::admin(), trace });
    }
}

fn each_us(count: usize, mut work: impl FnMut(usize)) -> f64 {
    let begun = Instant::now();
    (0..count).for_each(&mut work);
    begun.elapsed().as_secs_f64() * 1e6 / count as f64
}

fn main() {
    let (mut site, mut traces) =
        (Site { catalogue: Catalogue::default(), dice: Dice::new(1) }, Vec::new());
    let profile = Profile { cores: 8, memory_bytes: 2 << 30, ..Profile::default() };
    site.apply(Command::Join { profile, free_disk_bytes: 1 << 40 });
    for total in [2_000, 20_000, 200_000] {
        let (more, mut runs) = (total - traces.len(), Vec::new());
        let import = each_us(more, |_| traces.push(site.import()));
        let what_if = each_us(5 * more, |at| runs.push(site.what_if(traces[at * 7919 % total])));
        let watch = each_us(1000, |at| site.watch(traces[at]));
        let read = each_us(5000, |at| drop(site.catalogue.run(runs[at * 7919 % runs.len()])));
        let mut bytes = Vec::new();
        let encode =
            each_us(1, |_| bytes = postcard::to_stdvec(&site.catalogue).expect("it serialises"));
        let mut copy = Catalogue::default();
        let decode =
            each_us(1, |_| copy = postcard::from_bytes(&bytes).expect("it was just encoded"));
        assert!(copy == site.catalogue);
        println!(
            "{total} traces, {} runs: import {import:.0} us, what-if {what_if:.0} us, a watcher's snapshot {watch:.0} us, \
             reading a run {read:.0} us; counted as {} MiB; encoded to {} MiB in {:.2} s, decoded in {:.2} s",
            copy.runs.len(),
            copy.memory_bytes() >> 20,
            bytes.len() >> 20,
            encode / 1e6,
            decode / 1e6,
        );
    }
}
