//! What is no rank's fault: communication, file calls and the tracer's time.

use itertools::Itertools;
use ripplecast_sim::loss::TimeKind;
use ripplecast_sim::{Clause, Scenario};
use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, RankId};

use super::beneath::Beneath;
use super::candidate::{Candidate, most};
use super::case::Case;
use super::thresholds::{LEAST_PARTS, ONE_REGION, SLIGHT_PARTS};
use super::words;
use crate::Mend;
use crate::answer::{Finding, FindingKind};

impl Case<'_> {
    pub fn overhead(&self, finding: Finding, mend: Scenario) -> Candidate {
        Candidate {
            finding,
            mend,
            line: None,
            least_ns: (self.judged_ns / LEAST_PARTS).max(1),
            is_the_rest: false,
            farm_errors_ns: [0; 2],
            wake_ns: 0,
            hidden_ns: 0,
            beneath: Beneath::default(),
            is_unproven: false,
            all_work: None,
            entries: None,
            spells: Vec::new(),
        }
    }

    /// Each rank's time of one kind, by region.
    pub fn totals(&self, kind: TimeKind) -> impl Iterator<Item = (RankId, RegionId, i64)> + Clone {
        let ranks = (0..).map(RankId).zip(self.table.totals());
        ranks.flat_map(move |(rank, totals)| {
            let own = totals.iter().filter(move |(column, _)| column.kind == kind);
            own.map(move |(column, amount)| (rank, column.region, amount.ns))
        })
    }

    /// Takes all the time off, in the judged steps if those are not all.
    pub fn all_off(&self, in_steps: bool) -> Clause {
        let steps =
            self.steps.map(|steps| steps.to_string()).or(in_steps.then(|| "0..".to_owned()));
        let settings = [("by", Some("-100%".to_owned())), ("step", steps)].into_iter();
        Clause(settings.filter_map(|(key, value)| Some((key.to_owned(), value?))).collect())
    }

    pub fn communication(&self) -> Candidate {
        let mut finding = self.blank(FindingKind::Communication, Vec::new());
        finding.text =
            "communication: the calls and transfers themselves, without waiting for late ranks"
                .into();
        // `MPI_Init` and `MPI_Finalize` are no matter of the network.
        let slow_comm = vec![self.all_off(!self.plan.main_group().steps.is_empty())];
        self.overhead(finding, Scenario { slow_comm, ..Scenario::default() })
    }

    pub fn file_calls(&self) -> Option<Candidate> {
        let totals = self.totals(TimeKind::Files);
        let ranks = totals.clone().map(|total| total.0).dedup().collect_vec();
        let region = most(totals.clone().map(|total| (total.1, total.2)), ONE_REGION);
        let mut finding = self.blank(FindingKind::Io, ranks);
        finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
        finding.text = words::file_calls(self, &finding);
        let mend = Scenario { slow_io: vec![self.all_off(false)], ..Scenario::default() };
        (totals.map(|total| total.2).sum::<i64>() >= self.judged_ns / LEAST_PARTS)
            .then(|| self.overhead(finding, mend))
    }

    pub fn tracer(&self) -> Option<Candidate> {
        let mut finding = self.blank(FindingKind::Tracer, Vec::new());
        finding.text = "the tracer's own time, such as writing out its buffers, which an untraced run does not have".into();
        let mend = Mend::scenario(&[self.tracer_mend()?]);
        Some(Candidate {
            least_ns: (self.judged_ns / SLIGHT_PARTS).max(1),
            ..self.overhead(finding, mend)
        })
    }

    pub fn tracer_mend(&self) -> Option<Mend> {
        let total = Nanos(self.totals(TimeKind::Tracer).map(|total| total.2).sum());
        (total > Nanos::ZERO).then(|| self.in_judged_steps(Mend::by(1.).kinds(&[TimeKind::Tracer])))
    }
}
