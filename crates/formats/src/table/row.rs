//! Parses a block of the table's cells into rows, each checked on its own.

use csv::ByteRecord;
use parking_lot::Mutex;
use ripplecast_trace::words::{near_names, shorten};
use ripplecast_trace::{
    Collective, CommId, MAX_RANKS, MpiCall, Op, Part, PartKind, Quirk, RankId, RegionKey, Step,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Fault;
use super::cells::{self, COLUMNS, CONTINUED, Column, NO_EVENTS, NO_MESSAGE, OVERLAPS};
use super::header::Header;
use super::lines::Place;
use super::mentions::Mention;
use super::number::{self, Meaning};
use super::spill::Bins;
use super::unit::{BRIEF_NS, Lengths};
use crate::calls;
use crate::import::{MAX_TIME_NS, TRY_PARTIAL};

const MAX_NAME_BYTES: usize = 1 << 20;
const MAX_NAMES: usize = 1 << 22;
const MAX_PARTS: usize = 1 << 20;
const MAX_BYTES: i128 = 1 << 48;

/// A row but for its parts, which follow it in a bin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Row {
    pub line: u64,
    pub rank: RankId,
    /// Indices into [`Names`].
    pub node: u32,
    pub region: u32,
    /// The name of the counter that the call adds to, if any.
    pub counter: u32,
    pub step: Step,
    pub op: Op,
    pub start_ns: i64,
    pub length_ns: u64,
    pub parts: u32,
    /// If not, it only says that its rank has none.
    pub is_event: bool,
}

#[derive(Default)]
pub(super) struct Rows {
    pub bins: Bins,
    pub count: u64,
    pub cut_off: bool,
    pub is_continued: bool,
    pub overlaps: u64,
    pub lengths: Lengths,
}

/// The table's texts, each once. Index 0 is the empty text.
pub(crate) struct Names(Mutex<(FxHashMap<String, u32>, Vec<String>)>);

impl Default for Names {
    fn default() -> Self {
        Self(Mutex::new(([(String::new(), 0)].into_iter().collect(), vec![String::new()])))
    }
}

impl Names {
    pub fn index(&self, name: &str) -> Result<u32, String> {
        let (indices, names) = &mut *self.0.lock();
        if !indices.contains_key(name) {
            if names.len() == MAX_NAMES {
                return Err(format!("the table is past the limit of {MAX_NAMES} different names"));
            }
            indices.insert(name.to_owned(), names.len() as u32);
            names.push(name.to_owned());
        }
        Ok(indices[name])
    }

    pub fn all(&self) -> Vec<String> {
        self.0.lock().1.clone()
    }
}

/// Rank 0's `MPI_COMM_SELF`. Each other rank's follows it, above the numbers that names get.
const SELF: CommId = CommId(0xa << 60);

/// `next` reads a row into its cells.
pub(super) fn parse(
    mut next: impl FnMut(&mut ByteRecord) -> Result<Option<Place>, Fault>,
    header: &Header,
    names: &Names,
    partial: bool,
) -> Result<Rows, Fault> {
    let (nodes, regions, ops, parts, cells) = Default::default();
    let mut parser = Parser { header, names, cells, nodes, regions, ops, parts };
    let mut rows = Rows::default();
    let mut has_short_rows = false;
    while let Some(Place { line, is_unended }) = next(&mut parser.cells)? {
        let is_short = parser.cells.len() < header.width;
        let row = parser.row(line);
        if is_unended && is_short && (!has_short_rows || row.is_err()) {
            rows.cut_off = true;
            let cause = format!("the table is cut off in this row. Save it again, {TRY_PARTIAL}");
            return if partial { Ok(rows) } else { Err(Fault { line, cause }) };
        }
        let row = match row {
            Err(_) if is_unended && partial => return Ok(Rows { cut_off: true, ..rows }),
            Err(cause) if is_unended => Err(format!(
                "{cause}. If the table is cut off in this row, save it again, {TRY_PARTIAL}"
            )),
            row => row,
        };
        let row = row.map_err(|cause| Fault { line, cause })?;
        let row = row.ok_or_else(|| Fault { line, cause: "`rank` is empty".to_owned() })?;
        for part in parser.parts.iter_mut().filter(|part| part.comm == SELF) {
            part.comm.0 += u64::from(row.rank.0);
        }
        rows.bins.push(&row, &parser.parts);
        rows.count += 1;
        let (_, overlaps, is_continued) = parser.request_cell();
        rows.is_continued |= is_continued;
        rows.overlaps = rows.overlaps.max(overlaps);
        let times = [Column::Start, Column::End].map(|column| parser.cell(column));
        if row.length_ns > 0 || times[0] != times[1] {
            let is_brief = row.length_ns < BRIEF_NS;
            let fraction =
                is_brief.then(|| times.into_iter().find(|cell| parser.has_fraction(cell)));
            rows.lengths.add(line, is_brief, fraction.flatten());
        }
        has_short_rows |= is_short;
    }
    Ok(rows)
}

struct Parser<'a> {
    header: &'a Header,
    names: &'a Names,
    cells: ByteRecord,
    /// What each spelling met in this block stands for.
    nodes: FxHashMap<Vec<u8>, u32>,
    regions: FxHashMap<Vec<u8>, u32>,
    ops: FxHashMap<Vec<u8>, (MpiCall, u32)>,
    parts: Vec<Part>,
}

impl Parser<'_> {
    #[inline]
    fn cell(&self, column: Column) -> &[u8] {
        self.cells.get(self.header.places[column as usize]).unwrap_or_default().trim_ascii()
    }

    #[inline]
    fn number(&self, column: Column, min: i128, max: i128) -> Result<Option<i128>, String> {
        self.number_in(self.cell(column), column, min, max)
    }

    #[inline]
    fn number_in(
        &self,
        cell: &[u8],
        column: Column,
        min: i128,
        max: i128,
    ) -> Result<Option<i128>, String> {
        let meaning = match column {
            Column::Start | Column::End => Meaning::Time,
            Column::Comm | Column::Request => Meaning::Id,
            _ => Meaning::Count,
        };
        match number::parse(cell, self.header.style(meaning)) {
            Ok(Some(value)) if value < min || value > max => {
                Err(wrong(column, cell, &format!("is outside the range {min} to {max}")))
            }
            other => other.map_err(|how| wrong(column, cell, how)),
        }
    }

    fn has_fraction(&self, cell: &[u8]) -> bool {
        number::parse(cell, self.header.style(Meaning::Count)).is_err()
    }

    /// The row, with its parts in `self.parts`. `None` if it has no rank.
    fn row(&mut self, line: u64) -> Result<Option<Row>, String> {
        let Some(rank) = self.number(Column::Rank, 0, i128::from(MAX_RANKS) - 1)? else {
            return Ok(None);
        };
        if self.cells.iter().skip(self.header.width).any(|cell| !cell.trim_ascii().is_empty()) {
            let (cells, width) = (self.cells.len(), self.header.width);
            return Err(format!(
                "the row has {cells} cells and the header {width}; quote a cell that holds the \
                 separator"
            ));
        }
        let time = |column: Column| {
            let time = self.number(column, (-MAX_TIME_NS).into(), MAX_TIME_NS.into())?;
            time.ok_or_else(|| format!("`{}` is empty", COLUMNS[column as usize]))
        };
        let (start_ns, end_ns) = (time(Column::Start)?, time(Column::End)?);
        if end_ns < start_ns {
            return Err(format!("`end_ns` {end_ns} is before `start_ns` {start_ns}"));
        }
        // -1 is how a column of integers says "none".
        let step = self.number(Column::Step, -1, i32::MAX.into())?.unwrap_or(-1);
        let (MpiCall { mut op, quirk }, mut counter) = self.op()?;
        // A fence or a file has members of its own, so an empty `comm` does not mean the world.
        let names_members =
            !number::is_missing(self.cell(Column::Comm)) && cells::implied(op).is_some();
        match (op, quirk) {
            (Op::Named(_), _) if names_members || self.items().any(is_spelt) => counter = 0,
            (Op::Start, _) if self.items().any(is_spelt) => counter = 0,
            (_, Quirk::MakesComm) if !number::is_missing(self.cell(Column::Comm)) => {
                (op, counter) = (Op::Collective(Collective::Sync), 0);
            }
            _ => op = calls::without_members(op),
        }
        let is_event = self.cell(Column::Request) != NO_EVENTS.as_bytes();
        match is_event {
            true => self.read_parts(op, quirk)?,
            false if op == Op::Other && start_ns == end_ns => self.parts.clear(),
            false => {
                return Err(format!(
                    "a row that says `{NO_EVENTS}` must have the op `other` and end when it \
                     starts. If it is an event, take that word out of `request`"
                ));
            }
        }
        Ok(Some(Row {
            line,
            rank: RankId(rank as u32),
            node: self.name(Column::Node)?,
            region: self.name(Column::Region)?,
            counter,
            step: Step(step as u32),
            op,
            start_ns: start_ns as i64,
            length_ns: (end_ns - start_ns) as u64,
            parts: self.parts.len() as u32,
            is_event,
        }))
    }

    fn name(&mut self, column: Column) -> Result<u32, String> {
        let (cell, is_node) = (self.cell(column), column == Column::Node);
        if let Some(&index) = (if is_node { &self.nodes } else { &self.regions }).get(cell) {
            return Ok(index);
        }
        let text = str::from_utf8(cell);
        let text =
            text.map_err(|_| wrong(column, cell, "is not UTF-8; save the table as UTF-8"))?;
        if text.len() > MAX_NAME_BYTES {
            return Err(wrong(column, cell, "is longer than the limit of 1 MiB"));
        }
        // A data frame writes node 3 as 3.0, but a host may well be called 1e5 or 007.
        let is_float = is_node && text.contains(['.', ',']);
        let index = match self.number_in(cell, column, 0, u32::MAX.into()) {
            Ok(Some(number)) if is_float => self.names.index(&number.to_string())?,
            _ => self.names.index(cells::unguard(text))?,
        };
        let cell = cell.to_vec();
        (if is_node { &mut self.nodes } else { &mut self.regions }).insert(cell, index);
        Ok(index)
    }

    fn op(&mut self) -> Result<(MpiCall, u32), String> {
        let cell = self.cell(Column::Op);
        if let Some(&known) = self.ops.get(cell) {
            return Ok(known);
        }
        let name = String::from_utf8_lossy(cell);
        let word = MpiCall::word(&name);
        let (is_mpi, lower) = (word.is_some(), name.to_ascii_lowercase());
        let bare = word.unwrap_or_else(|| lower.trim_end_matches('_').to_owned());
        // Without the prefix, a word such as `initial` is more likely a mistake than a function.
        let is_meant = |call: &MpiCall| *call != MpiCall::LOCAL;
        let own_word = Op::all().find(|op| op.word() == bare).map(MpiCall::plain);
        let function = match is_mpi {
            true => MpiCall::of_word(&bare).or(own_word).or(Some(MpiCall::UNKNOWN)),
            false => MpiCall::of_word(bare.trim_end_matches("_c")).filter(is_meant).or(own_word),
        };
        let Some(mut function) = function else {
            let near = near_names(&name, Op::all().map(Op::word));
            return Err(wrong(Column::Op, cell, &format!("is not known; the nearest are {near}")));
        };
        // Its row does not say whether the request was complete.
        if function.quirk == Quirk::Peek {
            function.op = MpiCall::UNKNOWN.op;
        }
        let counter = calls::counter(match function.op {
            Op::Start if bare != "start" || is_mpi => MpiCall::UNKNOWN.op,
            op => calls::without_members(op),
        });
        let known = (function, self.names.index(counter.unwrap_or(""))?);
        self.ops.insert(cell.to_vec(), known);
        Ok(known)
    }

    fn read_parts(&mut self, op: Op, quirk: Quirk) -> Result<(), String> {
        let mut parts = std::mem::take(&mut self.parts);
        parts.clear();
        let mut items = self.items();
        let list = self.cell(Column::Request);
        if let Some(own) = cells::implied(op) {
            let cells =
                [Column::Peer, Column::Tag, Column::Comm, Column::Bytes].map(|c| self.cell(c));
            let found_nothing = op == Op::Probe && number::is_missing(cells[0]);
            let is_elsewhere = cells.iter().all(|cell| number::is_missing(cell))
                && items.clone().next().is_some_and(is_spelt);
            let is_null =
                cells[0].len() > 8 && cells[0].to_ascii_lowercase().ends_with(b"proc_null");
            if !(found_nothing || is_elsewhere || is_null) {
                let kind = match quirk {
                    Quirk::Probe { matches: true, .. } => PartKind::MatchedProbe,
                    Quirk::MatchedRecv => PartKind::MatchedRecv,
                    _ => own.kind,
                };
                let mut part = self.part(kind, cells, false)?;
                if own.has_request {
                    part.request = self.request(items.next().unwrap_or_default())?;
                    if part.request.is_none() || items.clone().any(|item| !is_spelt(item)) {
                        let how = format!("must be one number for `{}`", op.word());
                        return Err(wrong(Column::Request, list, &how));
                    }
                }
                parts.push(part);
            }
        }
        for item in items {
            if item.contains(&b':') {
                parts.push(self.spelt_part(op, item)?);
            } else if matches!(op, Op::Wait | Op::Test) {
                parts.extend(self.request(item)?.map(Part::complete));
            } else if !is_spelt(item) && !item.to_ascii_lowercase().ends_with(b"request_null") {
                let mention = Mention::by(op, quirk).zip(self.request(item)?);
                parts.extend(mention.map(|(mention, request)| mention.part(request)));
            }
        }
        // The peers that it sends to show that it has a share, whatever its own size says.
        if parts.iter().any(|part| part.kind == PartKind::To) {
            parts.iter_mut().filter(|part| part.is_empty()).for_each(|part| part.tag = 0);
        }
        if op == Op::Sendrecv && !self.items().any(is_spelt) {
            return Err("`sendrecv` needs its receive in `request`, as in \
                recv:peer=0:tag=7:comm=0:bytes=8; or write it as irecv, send and wait"
                .to_owned());
        }
        if parts.len() > MAX_PARTS {
            return Err(format!("`request` has more than the limit of {MAX_PARTS} items"));
        }
        self.parts = parts;
        Ok(())
    }

    /// The `request` cell without its last items [`OVERLAPS`] and [`CONTINUED`], and what they say.
    fn request_cell(&self) -> (&[u8], u64, bool) {
        let cell = self.cell(Column::Request);
        let (cell, is_continued) =
            cell.strip_suffix(CONTINUED.as_bytes()).map_or((cell, false), |rest| (rest, true));
        let cell = cell.trim_ascii_end();
        let digits = cell.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        let (rest, count) = cell.split_at(cell.len() - digits);
        let counted = |rest| Some((rest, str::from_utf8(count).ok()?.parse().ok()?));
        let (cell, overlaps) =
            rest.strip_suffix(OVERLAPS.as_bytes()).and_then(counted).unwrap_or((cell, 0));
        (cell, overlaps, is_continued)
    }

    /// The items of the `request` cell, also as a data frame writes a list.
    fn items(&self) -> impl Iterator<Item = &[u8]> + Clone {
        let (cell, ..) = self.request_cell();
        // "3,0" is one number where commas are decimal marks, and a comma lists only in brackets.
        let lists =
            cell.starts_with(b"[") || cell.starts_with(b"(") || self.header.separator == b',';
        let splits = move |byte: &u8| b" \t;|[]()".contains(byte) || (lists && *byte == b',');
        cell.split(splits)
            .map(|item| item.strip_suffix(b",").unwrap_or(item))
            .filter(|i| !i.is_empty())
    }

    /// A request's number. -1 is `MPI_REQUEST_NULL`.
    fn request(&self, item: &[u8]) -> Result<Option<u64>, String> {
        let number = self.number_in(item, Column::Request, -1, u64::MAX.into())?;
        Ok(number.and_then(|number| number.try_into().ok()))
    }

    fn part(&self, kind: PartKind, cells: [&[u8]; 4], is_spelt: bool) -> Result<Part, String> {
        let ([peer, tag, comm, bytes], mut part) = (cells, Part::new(kind));
        let (needs_peer, has_tag) = match kind {
            PartKind::Complete | PartKind::Cancelled | PartKind::Freed => return Ok(part),
            PartKind::Collective(kind) => (calls::has_root(kind), kind == Collective::Scan),
            PartKind::SparseAlltoall | PartKind::OffCpu(_) => (false, true),
            _ => (true, true),
        };
        // A spelt receive may leave its peer to a later `matched`, and across two groups the root's
        // companions are not told it. A GPU's work is a send to nobody.
        let may_lack_peer =
            matches!(kind, PartKind::Send | PartKind::Recv | PartKind::Collective(_));
        if needs_peer && !(is_spelt && may_lack_peer && peer.is_empty()) {
            let rank = self.number_in(peer, Column::Peer, 0, i128::from(MAX_RANKS) - 1);
            let cure = "give the world rank that took part (for a collective, the root)";
            let rank = rank.map_err(|cause| format!("{cause}; {cure}"))?;
            part.peer = RankId(rank.ok_or_else(|| format!("`peer` is empty; {cure}"))? as u32);
        }
        if has_tag {
            let tag = self.number_in(tag, Column::Tag, i32::MIN.into(), i32::MAX.into())?;
            part.tag = tag.unwrap_or(0) as i32;
        }
        if let Some(bytes) = self.number_in(bytes, Column::Bytes, 0, MAX_BYTES)? {
            part = part.with_size(bytes as u64);
        }
        part.comm = match self.number_in(comm, Column::Comm, i64::MIN.into(), u64::MAX.into()) {
            Ok(number) => CommId(number.unwrap_or(0) as u64),
            Err(cause) if !comm[0].is_ascii_alphabetic() => return Err(cause),
            Err(_) => match String::from_utf8_lossy(comm).to_ascii_lowercase().as_str() {
                "world" | "comm_world" | "mpi_comm_world" => CommId::WORLD,
                "self" | "comm_self" | "mpi_comm_self" => SELF,
                name => CommId(RegionKey::of(name).0 >> 1),
            },
        };
        Ok(part)
    }

    /// A part such as `recv:peer=0:tag=7:comm=0:bytes=8:request=1`.
    fn spelt_part(&self, op: Op, item: &[u8]) -> Result<Part, String> {
        let bad =
            || wrong(Column::Request, item, "is not a part such as recv:peer=0:tag=7:bytes=8");
        let mut fields = str::from_utf8(item).map_err(|_| bad())?.split(':');
        let kind = fields.next().and_then(cells::kind_named).ok_or_else(bad)?;
        let mut values: [&[u8]; 5] = Default::default();
        for field in fields {
            let (name, value) = field.split_once('=').ok_or_else(bad)?;
            let place = COLUMNS[Column::Peer as usize..].iter().position(|known| *known == name);
            values[place.ok_or_else(bad)?] = value.as_bytes();
        }
        let [peer, tag, comm, bytes, request] = values;
        let part = self.part(kind, [peer, tag, comm, bytes], true)?;
        let part = Part { request: self.request(request)?, ..part };
        if kind == PartKind::Send && part.peer == RankId::NONE && op != Op::Other {
            return Err(wrong(Column::Request, item, "needs a peer=N"));
        }
        let is_open = part.peer == RankId::NONE && kind == PartKind::Recv;
        if part.request.is_none() && (is_open || kind.ends_request()) {
            return Err(wrong(Column::Request, item, "needs a request=N"));
        }
        Ok(part)
    }
}

#[cold]
fn wrong(column: Column, cell: &[u8], how: &str) -> String {
    format!("`{}` {:?} {how}", COLUMNS[column as usize], shorten(&String::from_utf8_lossy(cell)))
}

fn is_spelt(item: &[u8]) -> bool {
    item.contains(&b':') || item == NO_MESSAGE.as_bytes()
}
