//! "Rank 5 spent X in G in steps S, against Y": sums those rows, and finds that reference again.

use serde_json::Value;

use super::cells::{Bounds, Cell, Cells, Phase};
use super::rows::Name;
use super::{Checker, Claim};
use crate::json::{int, list, number, ranges};

/// The cells that one item of `evidence` is about.
pub(super) struct Subject<'a> {
    /// None if it is about the peers' median.
    pub rank: Option<u32>,
    pub peers: Vec<u32>,
    pub region: Name,
    pub phases: Vec<Phase>,
    pub time: &'a str,
}

impl Subject<'_> {
    fn measure(&self, cell: &Cell) -> Bounds {
        cell.time(self.time).unwrap_or_default()
    }

    fn median(&self, cells: &Cells, phase: Phase) -> Bounds {
        cells.median(&self.peers, self.region, phase, |cell| self.measure(cell))
    }

    fn medians(&self, cells: &Cells) -> Bounds {
        self.phases.iter().map(|&phase| self.median(cells, phase)).sum()
    }

    pub fn cells<'c>(&self, cells: &'c Cells, rank: u32) -> impl Iterator<Item = &'c Cell> {
        self.phases.iter().filter_map(move |&phase| cells.get(rank, self.region, phase))
    }

    fn spent(&self, cells: &Cells) -> Bounds {
        let of_rank = |rank| self.cells(cells, rank).map(|cell| self.measure(cell)).sum();
        self.rank.map_or_else(|| self.medians(cells), of_rank)
    }
}

impl Checker<'_> {
    pub(super) fn subject<'v>(&self, item: &'v Value) -> Option<Subject<'v>> {
        let region = self.rows.name(item["region_path"].as_str().unwrap_or(""))?;
        let time = item["time"].as_str().filter(|time| Cell::default().time(time).is_some())?;
        let phases = match item["outside"].as_str() {
            Some("start_up") => vec![Phase::StartUp],
            Some("shut_down") => vec![Phase::ShutDown],
            Some(_) => self.cells.phases(region).collect(),
            None => ranges(&item["steps"]).into_iter().map(Phase::Step).collect(),
        };
        let rank = item["rank"].as_u64().map(|rank| rank as u32);
        Some(Subject { rank, peers: ranges(&item["peers"]), region, phases, time })
    }

    /// Checks each item of an answer's `evidence`.
    pub(super) fn evidence(&mut self, answer: &Value) {
        for item in list(&answer["evidence"]) {
            let Some(subject) = self.subject(item) else {
                self.reject(Claim::Spent, format!("the run has no such cells: {item}"));
                continue;
            };
            let (spent_ns, reference_ns) = (int(&item["spent_ns"]), int(&item["reference_ns"]));
            if item["reference"] == "piece" {
                self.long_pieces(item, &subject);
            } else {
                let (spent, reference) =
                    (subject.spent(&self.cells), self.reference(item, &subject));
                self.hold(Claim::Spent, spent.admit(spent_ns), || format!("{spent:?} for {item}"));
                let is_right = reference.admit(reference_ns);
                self.hold(Claim::Reference, is_right, || format!("{reference:?} for {item}"));
                self.pieces(item, &subject);
            }
            // Fewer pieces than the peers' lower the reference in step with them.
            let (pieces, theirs) = (int(&item["pieces"]), int(&item["reference_pieces"]));
            let lowest_ns =
                if pieces < theirs { reference_ns * pieces / theirs } else { reference_ns };
            let most_ns = spent_ns - lowest_ns + spent_ns / 1000;
            let fits = item["time"] != "compute"
                || subject.phases.len() > 1
                || (0..=most_ns).contains(&int(&item["excess_ns"]));
            self.hold(Claim::Spent, fits, || format!("the excess is over the difference: {item}"));
        }
    }

    fn reference(&mut self, item: &Value, subject: &Subject) -> Bounds {
        match item["reference"].as_str() {
            Some("peers") => {
                let is_among = subject.rank.is_some_and(|rank| subject.peers.contains(&rank));
                self.hold(Claim::Reference, is_among, || format!("it is no peer: {item}"));
                // A rank is compared only in the steps in which it runs the region.
                let runs = |phase: &&Phase| {
                    self.cells.get(subject.rank.unwrap_or(0), subject.region, **phase).is_some()
                };
                subject
                    .phases
                    .iter()
                    .filter(runs)
                    .map(|&phase| subject.median(&self.cells, phase))
                    .sum()
            }
            Some("usual") => {
                let usual = subject.median(&self.cells, Phase::Step(number(&item["usual_step"])));
                let medians =
                    self.cells.phases(subject.region).filter(|it| matches!(it, Phase::Step(_)));
                let medians: Vec<_> =
                    medians.map(|phase| subject.median(&self.cells, phase)).collect();
                let run = medians.iter().filter(|it| it.most > 0);
                // Medians that round to the same 12 bits are equal.
                let as_low =
                    run.clone().filter(|it| it.least - it.least / 2000 <= usual.most).count();
                self.hold(Claim::Reference, is_usual(as_low, run.count()), || {
                    format!("only {as_low} steps are as low as the usual one: {item}")
                });
                usual.times(subject.phases.len())
            }
            _ => Bounds::default(),
        }
    }

    fn pieces(&mut self, item: &Value, subject: &Subject) {
        let Some(rank) = subject.rank.filter(|_| subject.time == "compute") else { return };
        let pieces: Bounds = subject.cells(&self.cells, rank).map(Cell::pieces).sum();
        let is_right = (pieces.least..=pieces.most).contains(&int(&item["pieces"]));
        self.hold(Claim::Spent, is_right, || format!("its pieces are {pieces:?}: {item}"));
    }

    /// So many single pieces took this long, against as many usual ones.
    fn long_pieces(&mut self, item: &Value, subject: &Subject) {
        let (rank, count) = (subject.rank.unwrap_or(0), int(&item["pieces"]) as usize);
        if subject.time != "compute" {
            let is_there = int(&item["spent_ns"]) <= subject.spent(&self.cells).most;
            return self.hold(Claim::Spent, is_there, || format!("its calls took less: {item}"));
        }
        let lengths = |rank| {
            let cells = subject.cells(&self.cells, rank);
            Vec::from_iter(
                cells.flat_map(|cell| [&cell.pieces_ns, &cell.pauses_ns]).flatten().copied(),
            )
        };
        let mut own = lengths(rank);
        own.sort_unstable();
        let most_ns: i64 = own.iter().rev().take(count).sum();
        // From its shortest piece to about its middle one or the mean of its others, or to the middle peer's mean.
        let (shortest_ns, long_ns) =
            [0, 3].map(|quarter| own.get(own.len() * quarter / 4).copied().unwrap_or(0)).into();
        let others = &own[..own.len().saturating_sub(count)];
        let long_ns = long_ns.max(others.iter().sum::<i64>() / others.len().max(1) as i64);
        let own_piece = Bounds { least: shortest_ns, most: long_ns + long_ns / 100 };
        let theirs = Bounds::median(subject.peers.iter().map(|&peer| {
            let all = lengths(peer);
            let mean = |all: &[i64]| all.iter().sum::<i64>() / all.len().max(1) as i64;
            // The rows do not say which pauses after polls are compute. At most, the long ones are.
            let work = || subject.cells(&self.cells, peer).flat_map(|cell| &cell.pieces_ns);
            let pauses = subject.cells(&self.cells, peer).flat_map(|cell| &cell.pauses_ns);
            let work_ns = mean(&Vec::from_iter(work().copied()));
            let mean_ns =
                mean(&Vec::from_iter(work().chain(pauses.filter(|&&ns| ns > work_ns)).copied()));
            Bounds { least: all.into_iter().min().unwrap_or(0), most: mean_ns + mean_ns / 100 + 1 }
        }));
        let is_there = count <= own.len() && int(&item["spent_ns"]) <= most_ns;
        self.hold(Claim::Spent, is_there, || format!("its longest pieces take {most_ns}: {item}"));
        let is_right =
            [own_piece, theirs].iter().any(|it| it.times(count).admit(int(&item["reference_ns"])));
        self.hold(Claim::Reference, is_right, || format!("a usual piece is {own_piece:?}: {item}"));
    }
}

/// "Usual" is the middle of a level that an eighth of the steps keep, or eight of them.
pub(super) fn is_usual(as_low: usize, steps: usize) -> bool {
    as_low >= (steps / 16).clamp(1, 4)
}
