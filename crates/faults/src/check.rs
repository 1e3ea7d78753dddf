//! Holds a history against the promises. It sees nothing but the history and the reference.
//!
//! Every error is a violation unless something in the history excuses it, and so is every hang.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ripplecast_api::{ApiError, ErrorKind, Refusal, RunId, RunState, TraceId};

use crate::history::{Call, Entry, Key, Reply};
use crate::reference::{Reference, Runs, runs_of};
use crate::releases::Releases;

const SHOWN_VIOLATIONS: usize = 30;
/// For so long after a disk got room again, servers may still take it for full.
const FULL_FOR_US: u64 = 10_000_000;

#[derive(Debug, Default)]
pub struct Verdict {
    pub violations: Vec<String>,
    /// What was checked, to show that the check was not empty.
    pub counts: BTreeMap<String, u64>,
    pub slowest_ms: BTreeMap<String, u64>,
}

impl Verdict {
    pub fn count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    fn add(&mut self, name: &str, amount: usize) {
        *self.counts.entry(name.into()).or_default() += amount as u64;
    }

    pub fn check(&mut self, name: &str, entries: &[Entry], reference: &Reference) {
        let facts = Facts::of(entries);
        let releases = Releases::of(entries, &facts.runs, |run| facts.asked_us(run), reference);
        for entry in entries {
            self.tally(entry, &facts);
            if let Err(broken) = facts.check(entry, &releases) {
                let entry = serde_json::to_string(entry).expect("an entry serialises");
                self.add(&format!("violations: {broken}"), 1);
                self.violations.push(format!("{name}: {broken}: {entry}"));
            }
        }
        let acknowledged = facts.sent.values().map(|sent| acknowledged(sent).len());
        self.add("chunks acknowledged", acknowledged.clone().sum());
        self.add("keys that took two variants", acknowledged.filter(|&it| it > 1).count());
    }

    fn tally(&mut self, entry: &Entry, facts: &Facts) {
        let what = match (&entry.call, &entry.reply) {
            (Call::Fault { kind, .. }, _) => {
                self.add(&format!("faults: {}", kind.split(' ').next().unwrap_or(kind)), 1);
                if let Some((_, aim)) = kind.split_once(' ') {
                    self.add(&format!("faults aimed at {aim}"), 1);
                }
                "faults"
            }
            (Call::ReadBack { .. }, Reply::Hash(_)) => "chunks read back",
            (_, Reply::Trace { .. }) => "traces imported",
            (_, Reply::Answer { .. }) => "answers",
            (
                Call::AwaitRun { run },
                Reply::Run { state: RunState::Published, attempt, servers, spared, swept, .. },
            ) if facts.first_await[run] == entry.begin_us => {
                self.add("runs that lost their leader", usize::from(*attempt > 1));
                self.add("runs on several servers", usize::from(*servers > 1));
                self.add("runs that skipped events", usize::from(*spared));
                let hit = facts.faulty(entry.begin_us, entry);
                let asks = |it: &&Entry| matches!(it.call, Call::Submit { ordered: true, .. });
                let ordered = facts.about[run].iter().any(asks);
                let has = |flag| facts.runs.get(run).is_some_and(|it| it.1.has_flag(flag));
                for (kind, is) in [
                    ("", true),
                    (", ordered", ordered),
                    (", ordered with several seeds", ordered && has("seeds")),
                    (", with model costs", has("costs")),
                    (", that skipped events", *spared),
                    (", swept", *swept),
                ] {
                    self.add(&format!("runs hit by a fault{kind}"), usize::from(hit && is));
                }
                "runs published"
            }
            (_, Reply::Away) => "calls to one server that it did not answer",
            (Call::Restep { .. }, _) => "traces derived",
            (Call::Revoke { .. }, _) => "users revoked",
            (Call::Intrude { .. }, _) => "chunks that a seal lacks",
            (Call::Expect { what }, _) => &format!("waits until {what}"),
            (_, Reply::Error(error)) => &format!("refusals: {:?}", error.kind),
            _ => "other calls",
        };
        self.add(what, 1);
        let slowest = self.slowest_ms.entry(what.into()).or_default();
        *slowest = (*slowest).max((entry.end_us - entry.begin_us) / 1000);
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counts {
            let slowest = self.slowest_ms.get(name).map(|ms| format!(" (longest {ms} ms)"));
            writeln!(f, "{count:>8}  {name}{}", slowest.unwrap_or_default())?;
        }
        self.violations.iter().take(SHOWN_VIOLATIONS).try_for_each(|it| writeln!(f, "{it}"))?;
        write!(f, "{:>8}  violations", self.violations.len())
    }
}

/// Uploads to one key, each with the hash that it sent.
type Sent<'a> = [(&'a String, &'a Entry)];

fn acknowledged<'a>(sent: &Sent<'a>) -> BTreeSet<&'a String> {
    sent.iter().filter(|it| matches!(it.1.reply, Reply::Done)).map(|it| it.0).collect()
}

#[derive(Default)]
struct Facts<'a> {
    sent: BTreeMap<Key, Vec<(&'a String, &'a Entry)>>,
    runs: Runs,
    /// When the first call to make each began.
    traces_begun_us: BTreeMap<TraceId, u64>,
    keys: BTreeMap<&'a String, RunId>,
    /// Calls that name a run, or that were told of it.
    about: BTreeMap<RunId, Vec<&'a Entry>>,
    first_await: BTreeMap<RunId, u64>,
    trace_deletions: BTreeMap<TraceId, &'a Entry>,
    revocations: BTreeMap<&'a String, &'a Entry>,
    faults: Vec<&'a Entry>,
}

type Checked = Result<(), &'static str>;

fn unless(holds: bool, broken: &'static str) -> Checked {
    if holds { Ok(()) } else { Err(broken) }
}

fn run_of(entry: &Entry) -> Option<RunId> {
    match (&entry.call, &entry.reply) {
        (Call::AwaitRun { run } | Call::Look { run } | Call::Cancel { run }, _)
        | (Call::DeleteRun { run } | Call::Ask { run, .. }, _)
        | (_, Reply::Run { run, .. }) => Some(*run),
        _ => None,
    }
}

/// The final state that a reply shows, if any. Only a published run answers.
fn final_state(entry: &Entry) -> Option<RunState> {
    match entry.reply {
        Reply::Run { state, .. } => state.is_final().then_some(state),
        Reply::Answer { .. } => Some(RunState::Published),
        _ => None,
    }
}

impl<'a> Facts<'a> {
    fn of(entries: &'a [Entry]) -> Self {
        let mut facts = Self { runs: runs_of(entries), ..Self::default() };
        let mut names_us = BTreeMap::new();
        for entry in entries {
            if let Some(run) = run_of(entry) {
                facts.about.entry(run).or_default().push(entry);
            }
            match (&entry.call, &entry.reply) {
                (Call::Upload { chunks, .. }, _) => {
                    for (key, hash) in chunks {
                        facts.sent.entry(*key).or_default().push((hash, entry));
                    }
                }
                (Call::Submit { key, .. }, Reply::Run { run, .. }) => {
                    facts.keys.insert(key, *run);
                }
                (Call::Send { name } | Call::Restep { name }, _) => {
                    let begun_us = names_us.entry(name).or_insert(entry.begin_us);
                    *begun_us = entry.begin_us.min(*begun_us);
                }
                (Call::AwaitTrace { name, .. }, Reply::Trace { trace, .. }) => {
                    facts.traces_begun_us.extend(names_us.get(name).map(|&it| (*trace, it)));
                }
                (Call::AwaitRun { run }, _) => {
                    facts.first_await.entry(*run).or_insert(entry.begin_us);
                }
                (Call::DeleteTrace { trace }, _) => {
                    facts.trace_deletions.insert(*trace, entry);
                }
                (Call::Revoke { user }, _) => {
                    facts.revocations.insert(user, entry);
                }
                (Call::Fault { .. }, _) => facts.faults.push(entry),
                _ => {}
            }
        }
        facts
    }

    fn begun_us(&self, trace: TraceId) -> u64 {
        self.traces_begun_us.get(&trace).copied().unwrap_or(0)
    }

    fn submitted_us(&self, run: RunId) -> Option<u64> {
        let submits =
            self.about.get(&run)?.iter().filter(|it| matches!(it.call, Call::Submit { .. }));
        submits.map(|it| it.begin_us).min()
    }

    fn asked_us(&self, run: RunId) -> u64 {
        self.submitted_us(run).unwrap_or_else(|| self.begun_us(self.runs[&run].0))
    }

    fn faulty(&self, since_us: u64, until: &Entry) -> bool {
        self.faults.iter().any(|fault| fault.begin_us < until.end_us && fault.end_us > since_us)
    }

    fn check(&self, entry: &Entry, releases: &Releases) -> Checked {
        if let Some(run) = run_of(entry) {
            self.check_order(run, entry)?;
        }
        match (&entry.call, &entry.reply) {
            (_, Reply::Hung) => Err("promise 3: it never ended"),
            (Call::Ask { run, question }, Reply::Error(error))
                if error.kind == ErrorKind::Conflict
                    && releases.may_refuse(
                        *run,
                        &(self.runs[run].1.clone(), question.clone()),
                        entry,
                    ) =>
            {
                Ok(())
            }
            (_, Reply::Error(error)) => {
                unless(self.excuses(entry, error), "an error with no excuse")
            }
            (_, Reply::Away) => Ok(()),
            (Call::Intrude { .. }, _) => {
                Err("promise 1: a sealed trace took a chunk that it lacks")
            }
            (Call::UseToken { user }, _) => unless(
                self.revocations.get(user).is_none_or(|it| it.end_us >= entry.begin_us),
                "a revoked token works",
            ),
            (Call::Upload { chunks, .. }, _) => {
                chunks.iter().try_for_each(|(key, hash)| self.check_taken(key, hash, entry))
            }
            (Call::ReadBack { key, hash }, Reply::Hash(read)) => {
                let right = match hash {
                    Some(hash) => hash == read,
                    None => acknowledged(&self.sent[key]).contains(read),
                };
                unless(right, "promise 1: a chunk reads back as other bytes")
            }
            (Call::AwaitTrace { workload, .. }, Reply::Trace { summary, run, .. }) => unless(
                releases.makers(*run).any(|it| it.summaries.get(workload) == Some(summary)),
                "promise 2: the trace's size or health differs from the reference",
            ),
            (Call::Submit { key, .. }, Reply::Run { run, .. }) if self.keys[key] != *run => {
                Err("one key made two runs")
            }
            (Call::ListRuns { trace }, Reply::Runs(listed)) => {
                self.check_list(*trace, listed, entry, releases)
            }
            (_, Reply::Run { state: RunState::Failed, .. }) => Err("promise 3: a run failed"),
            (_, Reply::Run { run, state: RunState::Cancelled, .. }) => {
                let asked = |it: &&Entry| matches!(it.call, Call::Cancel { .. });
                unless(self.about[run].iter().any(asked), "promise 3: nobody cancelled it")
            }
            (_, Reply::Run { run, state: RunState::Published, result, .. }) => unless(
                result.is_some()
                    && releases
                        .makers(*run)
                        .any(|it| it.results.get(&self.runs[run].1) == result.as_ref()),
                "promise 2: the digest differs from the reference",
            ),
            (_, Reply::Run { result, .. }) => {
                unless(result.is_none(), "promise 3: an unfinished run has a result")
            }
            (Call::Ask { run, question }, Reply::Answer { run: named, hash }) => {
                let asked = (self.runs[run].1.clone(), question.clone());
                let gives_it = |it: &Reference| it.answers.get(&asked) == Some(hash);
                unless(
                    run == named && releases.answerers(*run, &asked, entry).any(gives_it),
                    "promise 4: the answer differs from the reference",
                )
            }
            _ => Ok(()),
        }
    }

    fn check_taken(&self, key: &Key, hash: &String, entry: &Entry) -> Checked {
        let rival = self.sent[key].iter().any(|(other, earlier)| {
            *other != hash && matches!(earlier.reply, Reply::Done) && earlier.end_us <= entry.end_us
        });
        unless(!rival, "promise 1: other bytes were taken under the same key")
    }

    fn deletions(&self, run: RunId) -> impl Iterator<Item = &'a Entry> {
        let own = self.about.get(&run).into_iter().flatten();
        let own = own.filter(|it| matches!(it.call, Call::DeleteRun { .. }));
        own.chain(self.trace_deletions.get(&self.runs[&run].0)).copied()
    }

    fn is_deleted_before(&self, run: RunId, entry: &Entry) -> bool {
        let is_gone = |it: &&Entry| matches!(&it.reply, Reply::Error(error) if error.kind == ErrorKind::NotFound);
        let seen_gone = self.about.get(&run).into_iter().flatten().copied().filter(is_gone);
        let done = self.deletions(run).filter(|it| matches!(it.reply, Reply::Done));
        done.chain(seen_gone).any(|it| it.end_us < entry.begin_us)
    }

    fn may_be_deleted(&self, run: RunId, entry: &Entry) -> bool {
        self.deletions(run).any(|it| it.begin_us < entry.end_us)
    }

    fn ended_before(&self, run: RunId, entry: &Entry) -> Option<RunState> {
        let earlier = self.about[&run].iter().filter(|it| it.end_us < entry.begin_us);
        earlier.copied().find_map(final_state)
    }

    /// What one client has seen of a run, no later call may unsee.
    fn check_order(&self, run: RunId, entry: &Entry) -> Checked {
        if !matches!(entry.reply, Reply::Run { .. } | Reply::Answer { .. }) {
            return Ok(());
        }
        unless(!self.is_deleted_before(run, entry), "promise 4: a deleted run is back")?;
        let before = self.ended_before(run, entry);
        unless(before.is_none() || before == final_state(entry), "promise 3: an ended run changed")
    }

    /// An upgrade builds a trace again, and runs again each of its what-ifs that is asked about.
    fn runs_of_upgrade(&self, trace: TraceId, entry: &Entry, releases: &Releases) -> usize {
        let is_asked = |run: &RunId| {
            let mut asks = self.about[run].iter().filter(|it| matches!(it.call, Call::Ask { .. }));
            asks.any(|it| it.begin_us < entry.end_us && releases.may_be_inherited(*run, it))
        };
        let own = self.runs.iter().filter(|(_, of)| of.0 == trace).map(|(run, _)| *run);
        match releases.may_be_old(self.begun_us(trace)) && releases.may_be_new(entry) {
            true => {
                1 + own.filter(|run| self.submitted_us(*run).is_some() && is_asked(run)).count()
            }
            false => 0,
        }
    }

    fn check_list(
        &self,
        trace: TraceId,
        listed: &[RunId],
        entry: &Entry,
        releases: &Releases,
    ) -> Checked {
        let (known, unknown): (Vec<RunId>, Vec<_>) =
            listed.iter().partition(|run| self.runs.contains_key(run));
        unless(
            unknown.len() <= self.runs_of_upgrade(trace, entry, releases)
                && !known.into_iter().any(|run| self.is_deleted_before(run, entry)),
            "a run is listed that nobody made, or that is deleted",
        )?;
        // Whoever lists a trace's runs is the only one who submits them.
        let mut own = self.runs.iter().filter(|(_, of)| of.0 == trace).map(|(run, _)| *run);
        unless(
            own.all(|run| listed.contains(&run) || self.may_be_deleted(run, entry)),
            "a run is lost",
        )
    }

    /// Whether a refusal names a promised limit, and so many runs may really have been queued.
    fn may_be_queued(&self, refusal: &Refusal, entry: &Entry) -> bool {
        let may_wait = |run: &&RunId| {
            let mut calls = self.about.get(run).into_iter().flatten();
            calls.any(|it| it.begin_us < entry.end_us) && self.ended_before(**run, entry).is_none()
        };
        let promised = if refusal.resource.ends_with("for one user") { 200 } else { 1_000 };
        (refusal.usage, refusal.limit, refusal.request) == (promised, promised, 1)
            && self.runs.keys().filter(may_wait).count() as u64 >= refusal.usage
    }

    fn excuses(&self, entry: &Entry, error: &ApiError) -> bool {
        let run = run_of(entry);
        let deleted = run.is_some_and(|run| self.may_be_deleted(run, entry));
        let queue =
            error.refusal.as_ref().filter(|it| it.resource.starts_with("places in the queue"));
        match (error.kind, &entry.call) {
            (ErrorKind::Full, Call::Submit { .. }) if queue.is_some() => {
                queue.is_some_and(|refusal| self.may_be_queued(refusal, entry))
            }
            (
                ErrorKind::Full,
                Call::Upload { .. }
                | Call::Send { .. }
                | Call::Submit { .. }
                | Call::Intrude { .. },
            ) => {
                let fills = |fault: &&Entry| {
                    matches!(&fault.call, Call::Fault { kind, .. } if kind.starts_with("FullDisk") || kind == "Outside")
                        && fault.begin_us < entry.end_us
                        && fault.end_us + FULL_FOR_US > entry.begin_us
                };
                error.refusal.is_some() && self.faults.iter().any(fills)
            }
            (ErrorKind::Conflict, Call::Intrude { .. }) => true,
            (ErrorKind::NotFound, Call::Intrude { trace }) => {
                self.trace_deletions.get(trace).is_some_and(|it| it.begin_us < entry.end_us)
            }
            (ErrorKind::Unauthenticated, Call::UseToken { user }) => {
                self.revocations.get(user).is_some_and(|it| it.begin_us < entry.end_us)
            }
            (ErrorKind::NotFound, _) => deleted,
            (ErrorKind::Conflict, Call::Upload { chunks, .. }) => {
                chunks.iter().any(|(key, hash)| {
                    let sent = &self.sent[key];
                    // Bytes that were acknowledged may be sent again, whatever else was tried since.
                    let repeated = sent.iter().any(|(other, earlier)| {
                        *other == hash
                            && earlier.end_us < entry.begin_us
                            && matches!(earlier.reply, Reply::Done)
                    });
                    let rival =
                        |it: &(&String, &Entry)| it.0 != hash && it.1.begin_us < entry.end_us;
                    sent.iter().any(rival) && !repeated
                })
            }
            (ErrorKind::Conflict, Call::Ask { run, .. }) => {
                self.ended_before(*run, entry) != Some(RunState::Published)
            }
            (ErrorKind::Conflict, Call::Cancel { run }) => {
                deleted
                    || self.about[run].iter().any(|it| final_state(it) == Some(RunState::Published))
            }
            _ => false,
        }
    }
}
