//! A run as `ripplecast export` writes it, read without any of the product's code.

use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

/// The marks that say why a rank was not running, each with its name as a `cause`.
const OFF_CPU: [(&str, &str); 6] = [
    ("preempted", "preempted"),
    ("stopped", "stopped"),
    ("sleeping", "sleeping"),
    ("page_faults", "page_faults"),
    ("disk_wait", "io"),
    ("tracer", "tracer"),
];

/// Times count from the run's first row, as answers give them.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    /// By rank, in the rank's own order, so that an event's number is its row's index.
    pub(crate) ranks: Vec<Vec<Row>>,
    /// By rank.
    pub(crate) hosts: Vec<String>,
    /// The texts of ops and region paths.
    names: Vec<String>,
}

#[derive(Clone, Debug)]
pub(crate) struct Row {
    pub step: Option<u32>,
    pub op: Name,
    pub region: Name,
    /// The time since the rank's last row ended. It counts as compute of this row's region and step.
    pub gap_ns: i64,
    pub start_ns: i64,
    pub end_ns: i64,
    pub parts: Arc<[Part]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct Name(u32);

/// The row's own message, or an item of its `request` cell.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    /// The item's word, or the op for the row's own message. A bare request is `complete`.
    pub kind: Name,
    pub peer: Option<u32>,
    pub tag: i64,
    pub comm: u64,
    pub bytes: u64,
    pub request: Option<u64>,
}

impl Row {
    pub fn length_ns(&self) -> i64 {
        self.end_ns - self.start_ns
    }
}

#[derive(Default)]
struct Reader {
    rows: Rows,
    known: HashMap<String, Name>,
}

impl Reader {
    fn name(&mut self, text: &str) -> Name {
        if let Some(&name) = self.known.get(text) {
            return name;
        }
        let name = Name(self.rows.names.len() as u32);
        self.rows.names.push(text.to_owned());
        self.known.insert(text.to_owned(), name);
        name
    }

    fn row(&mut self, cells: &csv::StringRecord) -> Result<()> {
        let rank: usize = cells[0].parse()?;
        if rank >= self.rows.ranks.len() {
            self.rows.ranks.resize(rank + 1, Vec::new());
            self.rows.hosts.resize(rank + 1, String::new());
        }
        if self.rows.ranks[rank].is_empty() {
            self.rows.hosts[rank] = unguarded(&cells[1]).to_owned();
        }
        let (op, region) = (self.name(&cells[3]), self.name(unguarded(&cells[4])));
        let (start_ns, end_ns) = (cells[5].parse()?, cells[6].parse()?);
        let (step, parts) = (cells[2].parse().ok(), self.parts(op, cells)?.into());
        self.rows.ranks[rank].push(Row { step, op, region, gap_ns: 0, start_ns, end_ns, parts });
        Ok(())
    }

    fn parts(&mut self, op: Name, cells: &csv::StringRecord) -> Result<Vec<Part>> {
        let empty = |kind| Part { kind, peer: None, tag: 0, comm: 0, bytes: 0, request: None };
        let mut items = cells[11].split_whitespace().peekable();
        let mut parts = Vec::new();
        if !cells[9].is_empty() {
            parts.push(Part {
                peer: cells[7].parse().ok(),
                tag: cells[8].parse().unwrap_or(0),
                comm: cells[9].parse()?,
                bytes: cells[10].parse().unwrap_or(0),
                request: items
                    .next_if(|item| item.parse::<u64>().is_ok())
                    .map(str::parse)
                    .transpose()?,
                ..empty(op)
            });
        }
        for item in items {
            if let Ok(request) = item.parse() {
                parts.push(Part { request: Some(request), ..empty(self.name("complete")) });
                continue;
            }
            let mut fields = item.split(':');
            let mut part = empty(self.name(fields.next().unwrap_or(item)));
            for (key, value) in fields.filter_map(|field| field.split_once('=')) {
                match key {
                    "peer" => part.peer = Some(value.parse()?),
                    "tag" => part.tag = value.parse()?,
                    "comm" => part.comm = value.parse()?,
                    "bytes" => part.bytes = value.parse()?,
                    "request" => part.request = Some(value.parse()?),
                    _ => {}
                }
            }
            parts.push(part);
        }
        Ok(parts)
    }
}

/// Exports put an apostrophe before a name that a spreadsheet would take for a formula.
fn unguarded(cell: &str) -> &str {
    let is_formula = |text: &&str| text.trim_start_matches('\'').starts_with(['=', '+', '-', '@']);
    cell.strip_prefix('\'').filter(is_formula).unwrap_or(cell)
}

impl Rows {
    pub fn read(table: impl Read) -> Result<Self> {
        let (mut table, mut reader) = (csv::Reader::from_reader(table), Reader::default());
        ensure!(table.headers()?.len() == 12, "an export has twelve columns");
        let mut cells = csv::StringRecord::new();
        while table.read_record(&mut cells)? {
            reader.row(&cells).with_context(|| format!("in the exported row {cells:?}"))?;
        }
        Ok(reader.rows.settled())
    }

    /// The same events in another run. Takes a rank, an event's number, its step and its times. Events after a rank's last
    /// are left out, as those of a killed job are.
    pub fn retimed(
        &self,
        times: impl IntoIterator<Item = (u32, u64, Option<u32>, Range<i64>)>,
    ) -> Self {
        let (mut rows, mut kept) = (self.clone(), vec![0; self.ranks.len()]);
        for (rank, event, step, time) in times {
            kept[rank as usize] = kept[rank as usize].max(event as usize + 1);
            let row = &mut rows.ranks[rank as usize][event as usize];
            (row.step, row.start_ns, row.end_ns) = (step, time.start, time.end);
        }
        rows.ranks.iter_mut().zip(kept).for_each(|(own, kept)| own.truncate(kept));
        rows.settled()
    }

    /// Counts times from the first row, and works out the gaps.
    fn settled(mut self) -> Self {
        let firsts = self.ranks.iter().filter_map(|own| own.first());
        let origin_ns = firsts.map(|row| row.start_ns).min().unwrap_or(0);
        for rows in &mut self.ranks {
            let mut last_end_ns = None;
            for row in rows {
                (row.start_ns, row.end_ns) = (row.start_ns - origin_ns, row.end_ns - origin_ns);
                row.gap_ns = row.start_ns - last_end_ns.replace(row.end_ns).unwrap_or(row.start_ns);
            }
        }
        self
    }

    /// Those of all ops and regions, without the regions around them.
    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.names.iter().flat_map(|path| path.split('/'))
    }

    pub(crate) fn text(&self, name: Name) -> &str {
        &self.names[name.0 as usize]
    }

    /// Empty for a rank that the run does not have.
    pub(crate) fn of(&self, rank: u32) -> &[Row] {
        self.ranks.get(rank as usize).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn total_ns(&self) -> i64 {
        self.ranks.iter().filter_map(|own| own.last()).map(|row| row.end_ns).max().unwrap_or(0)
    }

    pub(crate) fn is_compute(&self, row: &Row) -> bool {
        self.text(row.op) == "compute"
    }

    /// The row's records of time off the processor: each `cause`, and how long it lasted.
    pub(crate) fn off_cpu<'a>(
        &'a self,
        row: &'a Row,
    ) -> impl Iterator<Item = (&'static str, &'a Part)> {
        row.parts.iter().filter_map(|part| {
            let (_, cause) = OFF_CPU.iter().find(|(word, _)| *word == self.text(part.kind))?;
            Some((*cause, part))
        })
    }

    pub(crate) fn name(&self, text: &str) -> Option<Name> {
        self.names.iter().position(|own| own == text).map(|at| Name(at as u32))
    }

    /// For each step of these ranks: from when the last left the step before until the last left it.
    pub(crate) fn step_times(&self, ranks: &[u32]) -> BTreeMap<u32, Range<i64>> {
        let mut ends = BTreeMap::<Option<u32>, i64>::new();
        for rows in ranks.iter().map(|&rank| self.of(rank)) {
            let stepped = rows.iter().rposition(|row| row.step.is_some()).map_or(0, |at| at + 1);
            for rows in rows[..stepped].chunk_by(|one, next| one.step == next.step) {
                let end_ns = ends.entry(rows[0].step).or_default();
                *end_ns = rows[rows.len() - 1].end_ns.max(*end_ns);
            }
        }
        let mut edge_ns = ends.remove(&None).unwrap_or(0);
        let time = |(step, end_ns): (Option<u32>, i64)| {
            let start_ns = edge_ns;
            edge_ns = edge_ns.max(end_ns);
            Some((step?, start_ns..edge_ns))
        };
        ends.into_iter().filter_map(time).collect()
    }
}
