//! Whether a job stands still, and for which ranks, from the latest [report](RankReport) of each.
//!
//! [`judge`] is a pure function of the reports, and `watch` and `diagnose` both say what it says.
//! Its time and memory grow with the reports' size: a collective is one node of the graph of waits.
//!
//! No length of time proves a hang, since a healthy job may write a restart file for minutes.
//! So a rank holds the job up only if it has been at its place for [`LEAST`], and for twice as long
//! as ever before. Ranks that block on each other, or on one that has ended, need no such history.
//! That a rank is not heard from says nothing about it.

mod culprits;
mod needs;
mod progress;
mod ranks;
#[cfg(test)]
mod tests;
mod waits;
mod words;

use ripplecast_trace::{Nanos, RankId, RankReport};
use ripplecast_wire::Hang;

use self::culprits::Culprits;
use self::progress::Progress;
use self::ranks::Ranks;
use self::waits::WaitGraph;

const SECOND: i64 = 1_000_000_000;
/// No shorter standstill is a hang. Launchers take a second to end a job one of whose ranks has died.
pub const LEAST: Nanos = Nanos(2 * SECOND);
/// A shorter one that is no hang is not worth a word.
const LEAST_PAUSE: Nanos = Nanos(3 * SECOND);
/// A job that may yet go on has not hung before all of it has stood for so long.
const LEAST_RUNNING: Nanos = Nanos(10 * SECOND);
/// Nor before this at a place where the rank has not been, such as where it reads its input.
const LEAST_AT_NEW_PLACE: Nanos = Nanos(35 * SECOND);

/// Whether a job can go on after its reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    Running,
    Ended,
}

impl Life {
    /// A job has ended once every rank's last report says so.
    pub fn of(reports: &[Option<RankReport>]) -> Self {
        let is_last = |it: &Option<RankReport>| it.as_ref().is_some_and(|it| it.next_by.is_none());
        if !reports.is_empty() && reports.iter().all(is_last) { Self::Ended } else { Self::Running }
    }
}

/// A standstill that is not known to be a hang.
#[derive(Clone, Debug, PartialEq)]
pub struct Pause {
    pub waits: Hang,
    /// Whether the job has stood about as long there before.
    pub is_usual: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Verdict {
    /// There is at most one of these two.
    pub hang: Option<Hang>,
    pub pause: Option<Pause>,
    /// Whether other ranks make progress beside it, or may do so unheard.
    pub is_partial: bool,
    /// Without a hang, a sentence on the ranks that died before the others, if any did.
    pub died_first: Option<String>,
    /// Sentences on ranks that stand still or are silent, and that `hang` does not name.
    pub notes: Vec<String>,
}

/// `reports` has each rank's latest, if it has made one.
pub fn judge(reports: &[Option<RankReport>], life: Life) -> Verdict {
    let Some(ranks) = &Ranks::new(reports) else { return Verdict::default() };
    let graph = &WaitGraph::new(ranks);
    let waits_long = |&rank: &RankId| graph.waits(rank) && ranks.lasted(rank) >= LEAST;
    let waiters = &Vec::from_iter(ranks.all().filter(waits_long));
    let progress = Progress::new(ranks, graph, waiters);
    let found = Culprits::find(ranks, graph, waiters);
    let mut verdict = found.map(|it| weigh(ranks, &progress, it, life)).unwrap_or_default();
    if verdict.hang.is_none()
        && verdict.pause.is_none()
        && let Some((waits, is_partial)) = progress.busy_without_steps()
    {
        verdict.pause = Some(Pause { waits, is_usual: false });
        verdict.is_partial |= is_partial;
    }
    verdict.pause.take_if(|pause| pause.waits.for_ns < LEAST_PAUSE);
    verdict.is_partial &= verdict.hang.is_some() || verdict.pause.is_some();
    verdict.notes = words::notes(ranks, waiters, verdict.hang.as_ref());
    verdict.died_first = words::died_first(ranks).filter(|_| verdict.hang.is_none());
    verdict
}

/// Decides between a hang and a pause. What is a hang while the job runs is one after its end too.
fn weigh(ranks: &Ranks, progress: &Progress, found: Culprits, life: Life) -> Verdict {
    let Culprits { mut hang, is_usual, is_final, .. } = found;
    let at_work = found.is_work || progress.is_all_work();
    let advancing = progress.advancing(if is_usual { &found.roots } else { &[] });
    let is_partial = !advancing.is_empty() || progress.is_mostly_unheard(found.awaits_silent);
    let least = if found.is_at_new_place { LEAST_AT_NEW_PLACE } else { LEAST_RUNNING };
    let stands = !is_partial && progress.still_for() >= LEAST_RUNNING
        || found.is_proven && progress.half_stand(&advancing, LEAST_RUNNING);
    let is_stuck = !is_usual && hang.for_ns >= least && stands;
    let steps_advance = advancing.iter().any(|&rank| progress.steps_in_time(rank));
    let has_hung = life == Life::Ended && found.is_unprecedented && (is_final || !steps_advance);
    if at_work {
        hang = words::all_at_work(ranks, hang);
    } else if !advancing.is_empty() {
        hang.text += &words::going_on(&advancing);
    }
    match !at_work && (is_stuck || has_hung) {
        true => Verdict { hang: Some(hang), is_partial, ..Verdict::default() },
        false => {
            let pause = Some(Pause { waits: hang, is_usual });
            Verdict { pause, is_partial, ..Verdict::default() }
        }
    }
}
