//! Sums the rows into cells: one rank's time of one kind, in one region and step.

use std::collections::{BTreeMap, HashMap};
use std::iter::Sum;
use std::ops::{Add, Range};

use super::rows::{Name, Row, Rows};

/// An hour, so that sums of it do not overflow.
const LONGEST_TRANSFERS_NS: i64 = 3_600_000_000_000;

/// A rank without steps is always in start-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Phase {
    StartUp,
    Step(u32),
    ShutDown,
}

/// What a sum may be. The rows do not say which pauses between polls are waiting, nor how much of a
/// call is, so those count towards `most` alone. All other compute is exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Bounds {
    pub least: i64,
    pub most: i64,
}

impl Bounds {
    fn up_to(most: i64) -> Self {
        Self { least: 0, most }
    }

    pub fn times(self, count: usize) -> Self {
        Self { least: self.least * count as i64, most: self.most * count as i64 }
    }

    /// The product rounds medians down to 12 bits.
    pub fn admit(self, value: i64) -> bool {
        (self.least - self.least / 2000..=self.most).contains(&value)
    }

    /// The lower of the two middle ones, where there are two.
    pub fn median(all: impl Iterator<Item = Self>) -> Self {
        let (mut least, mut most): (Vec<_>, Vec<_>) = all.map(|it| (it.least, it.most)).unzip();
        let middle = |all: &mut Vec<i64>| match all.len() {
            0 => 0,
            count => *all.select_nth_unstable((count - 1) / 2).1,
        };
        Self { least: middle(&mut least), most: middle(&mut most) }
    }
}

impl Add for Bounds {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { least: self.least + other.least, most: self.most + other.most }
    }
}

impl Sum for Bounds {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Add::add)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Cell {
    /// The lengths of the pieces of compute that are surely work.
    pub pieces_ns: Vec<i64>,
    /// Those of the pieces between polls.
    pub pauses_ns: Vec<i64>,
    calls_ns: i64,
    files_ns: i64,
    tracer_ns: i64,
    off_cpu_ns: i64,
    /// The part of that for which the recorder's agent interrupted calls.
    agent_ns: i64,
}

impl Cell {
    pub fn work_ns(&self) -> i64 {
        self.pieces_ns.iter().sum()
    }

    pub fn work(&self) -> Bounds {
        Bounds { least: self.work_ns(), most: self.work_ns() }
    }

    /// Takes the `time` of an answer's evidence. None if there is no such kind.
    pub fn time(&self, kind: &str) -> Option<Bounds> {
        let (work_ns, pauses_ns) = (self.work_ns(), self.pauses_ns.iter().sum());
        Some(match kind {
            "compute" => {
                Bounds { least: (work_ns - self.off_cpu_ns).max(0), most: work_ns + pauses_ns }
            }
            "polling" => Bounds::up_to(pauses_ns),
            "calls" => Bounds::up_to(self.calls_ns + pauses_ns),
            // A transfer goes on beside the rank's own rows, which do not show its length.
            "transfers" => Bounds::up_to(LONGEST_TRANSFERS_NS),
            "files" => Bounds::up_to(self.files_ns),
            "off_cpu" => Bounds::up_to(self.off_cpu_ns),
            "tracer" => Bounds { least: self.tracer_ns, most: self.tracer_ns + self.agent_ns },
            _ => return None,
        })
    }

    pub fn pieces(&self) -> Bounds {
        let count = self.pieces_ns.len() as i64;
        Bounds { least: count, most: count + self.pauses_ns.len() as i64 }
    }
}

/// By region and phase, the cell of each rank that has a row there.
#[derive(Debug, Default)]
pub(super) struct Cells(pub BTreeMap<(Name, Phase), HashMap<u32, Cell>>);

impl Cells {
    pub fn new(rows: &Rows) -> Self {
        let mut cells = Self::default();
        for (rank, own) in (0..).zip(&rows.ranks) {
            for (stay, phase) in stays(own) {
                // A rank that only passes through a region, in no time, does not run it.
                let is_empty =
                    |row: &Row| rows.is_compute(row) && row.gap_ns + row.length_ns() == 0;
                if own[stay.clone()].iter().all(is_empty) {
                    continue;
                }
                let cell = cells.0.entry((own[stay.start].region, phase)).or_default().entry(rank);
                add_stay(cell.or_default(), rows, own, stay);
            }
        }
        cells
    }

    pub fn get(&self, rank: u32, region: Name, phase: Phase) -> Option<&Cell> {
        self.0.get(&(region, phase))?.get(&rank)
    }

    /// The phases in which any rank has a row in a region.
    pub fn phases(&self, region: Name) -> impl Iterator<Item = Phase> {
        self.0.range((region, Phase::StartUp)..=(region, Phase::ShutDown)).map(|(key, _)| key.1)
    }

    /// Over those of `peers` that have a row there.
    pub fn median(
        &self,
        peers: &[u32],
        region: Name,
        phase: Phase,
        measure: impl Fn(&Cell) -> Bounds,
    ) -> Bounds {
        let Some(cells) = self.0.get(&(region, phase)) else { return Bounds::default() };
        Bounds::median(peers.iter().filter_map(|peer| cells.get(peer)).map(measure))
    }
}

/// The runs of a rank's rows that have one region and step.
pub(super) fn stays(rows: &[Row]) -> impl Iterator<Item = (Range<usize>, Phase)> {
    let (mut phase, mut end) = (Phase::StartUp, 0);
    rows.chunk_by(|one, next| (one.region, one.step) == (next.region, next.step)).map(move |stay| {
        phase = match stay[0].step {
            Some(step) => Phase::Step(step),
            None if phase == Phase::StartUp => phase,
            None => Phase::ShutDown,
        };
        end += stay.len();
        (end - stay.len()..end, phase)
    })
}

/// Adds a stay's rows. A piece of compute ends at a call, or with the stay.
fn add_stay(cell: &mut Cell, rows: &Rows, own: &[Row], stay: Range<usize>) {
    let (mut piece_ns, last) = (0, stay.end - 1);
    for at in stay {
        let (row, is_compute) = (&own[at], rows.is_compute(&own[at]));
        piece_ns += row.gap_ns + if is_compute { row.length_ns() } else { 0 };
        if piece_ns > 0 && (!is_compute || at == last) {
            let pieces =
                if is_pause(rows, own, at) { &mut cell.pauses_ns } else { &mut cell.pieces_ns };
            pieces.push(std::mem::take(&mut piece_ns));
        }
        cell.off_cpu_ns += rows.off_cpu(row).map(|(_, part)| part.bytes as i64).sum::<i64>();
        match rows.text(row.op) {
            "compute" => {}
            "tracer" => {
                cell.agent_ns += rows.off_cpu(row).map(|(_, part)| part.bytes as i64).sum::<i64>()
            }
            "flush" => cell.tracer_ns += row.length_ns(),
            op if op.starts_with("file_") => cell.files_ns += row.length_ns(),
            _ => cell.calls_ns += row.length_ns(),
        }
    }
}

/// Whether this row posts a receive that is cancelled in the end.
fn posts_in_vain(rows: &Rows, own: &[Row], at: usize) -> bool {
    let post = own[at].parts.first().filter(|_| rows.text(own[at].op) == "irecv");
    post.and_then(|part| part.request).is_some_and(|request| {
        let mut later = own[at + 1..].iter().flat_map(|row| row.parts.iter());
        let end = later.find(|part| part.request == Some(request));
        end.is_some_and(|part| rows.text(part.kind) == "cancelled")
    })
}

/// Whether the compute in this row, or in its gap, follows a failed poll or lies between two polls. A receive that is
/// cancelled may be the first of those two.
pub(super) fn is_pause(rows: &Rows, own: &[Row], at: usize) -> bool {
    let is_call = |row: &&Row| !rows.is_compute(row);
    let is_poll = |row: &Row| matches!(rows.text(row.op), "test" | "probe");
    let poll_follows = || own[at..].iter().find(is_call).is_some_and(is_poll);
    own[..at].iter().rposition(|row| is_call(&row)).is_some_and(|before| {
        match is_poll(&own[before]) {
            true => own[before].parts.is_empty() || poll_follows(),
            false => poll_follows() && posts_in_vain(rows, own, before),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::{Rows, is_pause};

    #[test]
    fn compute_between_a_receive_and_a_poll_is_a_pause_only_if_that_receive_is_cancelled() {
        for (next, end, expected) in [
            ("test", "cancelled:request=7", true),
            ("test", "7", false),
            ("other", "cancelled:request=7", false),
        ] {
            let table = format!(
                "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n\
                 0,a,1,irecv,,0,10,,,,,recv:tag=0:comm=0:bytes=0:request=7\n\
                 0,a,1,compute,,10,20,,,,,\n\
                 0,a,1,{next},,20,30,,,,,\n\
                 0,a,1,wait,,30,40,,,,,{end}\n"
            );
            let rows = Rows::read(table.as_bytes()).unwrap();
            assert_eq!(is_pause(&rows, rows.of(0), 1), expected, "{next} {end}");
        }
    }
}
