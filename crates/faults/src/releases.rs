//! Which release's reference a reply is held against, in the history of an upgrade.
//!
//! A run is made by one release, and keeps that one's result. Times decide which it is, and the run's
//! first result does only if the work changed hands while the run was going.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_api::{RunId, RunState};

use crate::history::{Call, Entry, Reply};
use crate::menu::{Job, Question};
use crate::reference::{Reference, Runs};

#[derive(Clone, Copy)]
struct Makers {
    old: bool,
    new: bool,
}

pub struct Releases<'a> {
    reference: &'a Reference,
    /// The new release took the work over at some moment of it. It never begins if there is none.
    take_over_us: Range<u64>,
    makers: BTreeMap<RunId, Makers>,
}

fn take_over_us(entries: &[Entry]) -> Option<Range<u64>> {
    let seen = entries.iter().find(|it| matches!(it.call, Call::TakeOver))?;
    let upgrades = entries.iter().filter(|it| matches!(it.call, Call::Fault { .. }));
    Some(upgrades.map(|it| it.begin_us).filter(|&it| it <= seen.begin_us).max()?..seen.end_us)
}

impl<'a> Releases<'a> {
    /// `asked_us` is when each run, or its trace if it is as recorded, was first asked for.
    pub fn of(
        entries: &[Entry],
        runs: &Runs,
        asked_us: impl Fn(RunId) -> u64,
        reference: &'a Reference,
    ) -> Self {
        let take_over_us = take_over_us(entries).unwrap_or(u64::MAX..u64::MAX);
        let by_time = |&run| (run, Makers { old: asked_us(run) < take_over_us.end, new: true });
        let mut makers = BTreeMap::from_iter(runs.keys().map(by_time));
        let mut results = BTreeMap::new();
        for entry in entries {
            let Reply::Run { run, state, result, .. } = &entry.reply else { continue };
            let Some(makers) = makers.get_mut(run) else { continue };
            makers.old &= state.is_final() || entry.begin_us < take_over_us.end;
            if *state == RunState::Published {
                makers.new &= entry.end_us > take_over_us.start;
                results.entry(run).or_insert(result.as_ref());
            }
        }
        for (run, result) in results {
            let makers = makers.get_mut(run).expect("only those have a result");
            if let (true, Some(upgrade)) = (makers.old && makers.new, &reference.upgrade) {
                let gives = |it: &Reference| it.results.get(&runs[run].1) == result;
                *makers = Makers { old: gives(reference), new: gives(&upgrade.own) };
            }
        }
        Self { reference, take_over_us, makers }
    }

    pub fn may_be_old(&self, time_us: u64) -> bool {
        time_us < self.take_over_us.end
    }

    pub fn may_be_new(&self, entry: &Entry) -> bool {
        entry.end_us > self.take_over_us.start
    }

    /// Whether the new release may have taken this call about a run of the old one.
    pub fn may_be_inherited(&self, run: RunId, entry: &Entry) -> bool {
        self.makers[&run].old && self.may_be_new(entry)
    }

    /// For the run's result, and for the summary of a trace with this as-recorded run.
    pub fn makers(&self, run: RunId) -> impl Iterator<Item = &'a Reference> {
        self.makers[&run].old.then_some(self.reference).into_iter().chain(self.new_maker(run))
    }

    fn new_maker(&self, run: RunId) -> Option<&'a Reference> {
        self.reference.upgrade.as_ref().filter(|_| self.makers[&run].new).map(|it| &it.own)
    }

    /// For the answer to a question. A timeline that both releases give has a new run's.
    pub fn answerers(
        &self,
        run: RunId,
        asked: &(Job, Question),
        entry: &Entry,
    ) -> impl Iterator<Item = &'a Reference> {
        let (old, is_old) =
            (self.reference, self.makers[&run].old && self.may_be_old(entry.begin_us));
        let result = |it: &'a Reference| it.results.get(&asked.0);
        let upgrade = old.upgrade.as_ref().filter(|_| self.may_be_inherited(run, entry));
        let heir =
            upgrade.map(|it| if result(old) == result(&it.own) { &it.own } else { &it.inherited });
        let new = self.new_maker(run).filter(|_| self.may_be_new(entry));
        [is_old.then_some(old), heir, new].into_iter().flatten()
    }

    /// A run loses its detail only if the new release gives its job another result, and never its steps.
    pub fn may_refuse(&self, run: RunId, asked: &(Job, Question), entry: &Entry) -> bool {
        self.reference.upgrade.as_ref().is_some_and(|upgrade| {
            self.may_be_inherited(run, entry)
                && asked.1.0 != "steps"
                && upgrade.inherited.refused.contains(asked)
                && upgrade.own.results.get(&asked.0) != self.reference.results.get(&asked.0)
        })
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_api::{ApiError, TraceId};

    use super::*;
    use crate::menu::Workload;
    use crate::reference::Upgrade;
    use crate::{Size, Verdict};

    const RUN: RunId = RunId(1);

    fn asked() -> (Job, Question) {
        (Job::recorded(Workload::all(Size::Tiny).remove(0)), Question("waits".into()))
    }

    fn giving(result: &str, answer: &str) -> Reference {
        let (results, answers) = ([(asked().0, result.into())], [(asked(), answer.into())]);
        Reference { results: results.into(), answers: answers.into(), ..Reference::default() }
    }

    fn published(result: &str) -> Reply {
        let (state, result) = (RunState::Published, Some(result.into()));
        Reply::Run { run: RUN, state, attempt: 1, servers: 1, spared: false, swept: false, result }
    }

    /// A run is made with a result, and one more call gets a reply. The work moves between 100 and 200.
    fn passes((made_us, result): (u64, &str), (later_us, reply): (u64, Reply)) -> bool {
        let (job, question) = asked();
        let at = |begin_us, call, reply| Entry { begin_us, end_us: begin_us + 1, call, reply };
        let submit = Call::Submit { trace: TraceId(1), job, key: "k".into(), ordered: false };
        let call = match reply {
            Reply::Run { .. } => Call::Look { run: RUN },
            Reply::Runs(_) => Call::ListRuns { trace: TraceId(1) },
            _ => Call::Ask { run: RUN, question },
        };
        let entries = [
            at(100, Call::Fault { kind: "Upgrade".into(), servers: vec![0] }, Reply::Done),
            at(200, Call::TakeOver, Reply::Done),
            at(made_us, submit, published(result)),
            at(later_us, call, reply),
        ];
        let inherited = Reference { refused: [asked()].into(), ..giving("old", "inherited") };
        let upgrade = Some(Box::new(Upgrade { inherited, own: giving("new", "new") }));
        let mut verdict = Verdict::default();
        verdict.check("", &entries, &Reference { upgrade, ..giving("old", "old") });
        verdict.violations.is_empty()
    }

    #[test]
    fn a_run_has_the_result_of_the_release_that_made_it_and_keeps_that() {
        for (made_us, right) in [(50, &["old"][..]), (150, &["old", "new"]), (250, &["new"])] {
            for (first, later) in
                ["old", "new", "other"].map(|it| [(it, "old"), (it, "new")]).concat()
            {
                let passed = passes((made_us, first), (300, published(later)));
                assert_eq!(passed, right.contains(&first) && first == later, "{made_us} {first}");
            }
        }
    }

    #[test]
    fn away_from_the_take_over_a_question_has_one_answer() {
        let cases =
            [((50, "old"), 60, "old"), ((50, "old"), 300, "inherited"), ((250, "new"), 300, "new")];
        for (made, asked_us, right) in cases {
            for hash in ["old", "inherited", "new"] {
                let answer = Reply::Answer { run: RUN, hash: hash.into() };
                assert_eq!(passes(made, (asked_us, answer)), hash == right, "{made:?} {hash}");
            }
            let refusal = Reply::Error(ApiError::conflict("no detail"));
            assert_eq!(passes(made, (asked_us, refusal)), right == "inherited");
        }
    }

    #[test]
    fn a_list_has_no_more_unknown_runs_than_the_upgrade_explains() {
        let list = |runs| Reply::Runs((1..=runs).map(RunId).collect());
        assert!(passes((50, "old"), (300, list(2))) && !passes((50, "old"), (300, list(3))));
        assert!(!passes((50, "old"), (60, list(2))));
    }
}
