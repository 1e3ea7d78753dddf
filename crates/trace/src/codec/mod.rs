//! The bytes of a chunk, as README.md describes them: what repeats, compressed, and then the
//! times, in a code fitted to each shape.
//!
//! Whatever `decode` returns has columns of one length, indices in range, and times that are in
//! order and within [`MAX_TIME`].

mod columns;
mod shapes;
pub mod times;

use std::cell::RefCell;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::{Compressor, Decompressor};

use self::times::Code;
use crate::inside::Inside;
use crate::{ChunkBody, Nanos, Notes, Op, Part, RegionKey, Shape, Step, with_newer_instructions};

/// The version of a chunk that lists its shapes, and of one that has them in columns.
const LISTED: u8 = 2;
const IN_COLUMNS: u8 = 3;
/// The version of a chunk with a report, call paths or measures. Its outline starts with those, each path after
/// its distance from the last, and then has one of the two versions above.
const REPORTING: u8 = 4;
/// The same, with an [`Inside`] after the report.
const WITH_INSIDE: u8 = 5;
/// A chunk with more shapes has them in columns.
const FEW_SHAPES: usize = 1 << 8;
const ZSTD_LEVEL: i32 = 1;

/// The most events in one chunk.
pub const MAX_CHUNK_EVENTS: usize = 1 << 16;
/// The most bytes in one chunk.
pub const MAX_CHUNK_BYTES: usize = 16 << 20;
/// No time is further from 0 (146 years), so the difference of any two fits.
pub const MAX_TIME: Nanos = Nanos((1 << 62) - 1);
/// The most bytes in a chunk's outline before compression.
const MAX_OUTLINE_BYTES: usize = 4 << 20;
/// Leaves room to count on from any event's number.
const MAX_FIRST_EVENT: u64 = 1 << 48;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("the chunk has format version {0}, and this release reads {LISTED} to {WITH_INSIDE}")]
    Version(u8),
    #[error("the chunk is damaged: {0}")]
    Damaged(&'static str),
}

impl DecodeError {
    /// Whether a text has an earlier release's refusal of a version that this one reads.
    pub fn is_outgrown(text: &str) -> bool {
        let refuses =
            |version| text.contains(&format!("format version {version}, and this release"));
        (LISTED..=WITH_INSIDE).any(refuses)
    }

    pub fn is_of_later_release(&self) -> bool {
        matches!(self, Self::Version(version) if *version > WITH_INSIDE)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("names and messages take {0} bytes in one chunk, and the limit is {MAX_OUTLINE_BYTES}")]
pub(crate) struct TooLarge(usize);

/// A [`Shape`](crate::Shape) whose parts lie elsewhere. Both serialise alike.
#[derive(Serialize)]
pub(crate) struct ShapeRef<'a> {
    pub op: Op,
    pub region: RegionKey,
    pub parts: &'a [Part],
}

/// What a chunk is encoded from.
pub(crate) struct Columns<'a> {
    pub notes: &'a Notes,
    pub first_event: u64,
    /// The start of the first event, whose gap is 0.
    pub origin: Nanos,
    pub shapes: Vec<ShapeRef<'a>>,
    /// Each step, and how many events in a row have it.
    pub steps: Vec<(Step, u32)>,
    pub shape: &'a [u16],
    /// Each of these two is empty if all its values are 0.
    pub gaps_ns: Vec<u64>,
    pub lengths_ns: Vec<u64>,
}

thread_local! {
    // Making a context costs as much as coding a small chunk.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn has_narrow_indices(shapes: usize) -> bool {
    shapes <= 1 << 8
}

fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("an outline serialises");
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

pub(crate) fn encode(columns: Columns<'_>) -> Result<Bytes, TooLarge> {
    with_newer_instructions(
        #[inline(always)]
        || encode_columns(columns),
    )
}

#[inline(always)]
fn encode_columns(columns: Columns<'_>) -> Result<Bytes, TooLarge> {
    let Columns { notes, first_event, origin, shapes, steps, shape, gaps_ns, lengths_ns } = columns;
    let gap_codes = times::fit(&gaps_ns, shape, shapes.len());
    let length_codes = times::fit(&lengths_ns, shape, shapes.len());
    let parts: usize = shapes.iter().map(|shape| shape.parts.len()).sum();
    let has_columns = shapes.len() > FEW_SHAPES && parts <= columns::MAX_PARTS;
    let (mut plain, mut version) = (Vec::new(), if has_columns { IN_COLUMNS } else { LISTED });
    let has_lists = !notes.paths.is_empty() || !notes.measures.is_empty();
    if notes.report.is_some() || notes.inside.is_some() || has_lists {
        let mut last = 0;
        let skips = notes
            .paths
            .iter()
            .map(|(at, path)| (at.wrapping_sub(std::mem::replace(&mut last, *at)), path));
        append(&notes.report, &mut plain);
        notes.inside.iter().for_each(|inside| append(inside, &mut plain));
        append(&(Vec::from_iter(skips), &notes.measures, version), &mut plain);
        version = if notes.inside.is_some() { WITH_INSIDE } else { REPORTING };
    }
    append(&(notes, first_event, origin), &mut plain);
    if has_columns {
        columns::write_shapes(&shapes, &mut plain);
        append(&steps, &mut plain);
        columns::write_codes(&gap_codes, &mut plain);
        columns::write_codes(&length_codes, &mut plain);
        columns::write_sequence(shape, &mut plain);
    } else {
        append(&(&shapes, steps, &gap_codes, &length_codes), &mut plain);
        if has_narrow_indices(shapes.len()) {
            plain.extend(shape.iter().map(|&index| index as u8));
        } else {
            plain.extend(shape.iter().flat_map(|index| index.to_le_bytes()));
        }
    }
    if plain.len() > MAX_OUTLINE_BYTES {
        return Err(TooLarge(plain.len()));
    }
    let packed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&plain));
    let packed = packed.expect("compressing in memory succeeds");
    let gaps = times::write(&gaps_ns, shape, &gap_codes);
    let lengths = times::write(&lengths_ns, shape, &length_codes);
    let sizes = [plain.len(), packed.len(), gaps.len()].map(|size| size as u32);
    let head = postcard::to_stdvec(&(version, sizes)).expect("numbers serialise");
    Ok([head, packed, gaps, lengths].concat().into())
}

/// The size of a chunk's names and messages before compression, or 0 if it is damaged.
pub fn outline_bytes(chunk: &[u8]) -> usize {
    let head = postcard::take_from_bytes::<(u8, u32)>(chunk);
    head.map_or(0, |((_, bytes), _)| (bytes as usize).min(MAX_OUTLINE_BYTES))
}

/// Replaces `body`, keeping its columns' memory. After an error its contents mean nothing.
pub(crate) fn decode(bytes: &[u8], body: &mut ChunkBody) -> Result<(), DecodeError> {
    with_newer_instructions(
        #[inline(always)]
        || decode_columns(bytes, body),
    )
}

pub(crate) fn decode_report(bytes: &[u8]) -> Result<Option<crate::RankReport>, DecodeError> {
    if !matches!(bytes.first(), Some(&(REPORTING | WITH_INSIDE))) {
        return Ok(None);
    }
    let report = take(&mut unpack(bytes)?.plain.as_slice());
    report.ok_or(DecodeError::Damaged("its report does not parse"))
}

pub(crate) fn decode_inside(bytes: &[u8]) -> Result<Inside, DecodeError> {
    if bytes.first() != Some(&WITH_INSIDE) {
        return Ok(Inside::default());
    }
    let head = take::<(Option<crate::RankReport>, _)>(&mut unpack(bytes)?.plain.as_slice());
    Ok(head.ok_or(DecodeError::Damaged("its samples or its threads do not parse"))?.1)
}

/// A chunk's sections, with its outline decompressed.
struct Unpacked<'a> {
    version: u8,
    plain: Vec<u8>,
    gaps: &'a [u8],
    lengths: &'a [u8],
}

fn unpack(bytes: &[u8]) -> Result<Unpacked<'_>, DecodeError> {
    use DecodeError::Damaged;
    let (&version, rest) = bytes.split_first().ok_or(Damaged("it is empty"))?;
    if !(LISTED..=WITH_INSIDE).contains(&version) {
        return Err(DecodeError::Version(version));
    }
    let (sizes, rest) =
        postcard::take_from_bytes::<[u32; 3]>(rest).map_err(|_| Damaged("it has no sizes"))?;
    let [plain_bytes, packed_bytes, gap_bytes] = sizes.map(|size| size as usize);
    if bytes.len() > MAX_CHUNK_BYTES || plain_bytes > MAX_OUTLINE_BYTES {
        return Err(Damaged("it is too large"));
    }
    let (packed, rest) = rest.split_at_checked(packed_bytes).ok_or(Damaged("it is cut off"))?;
    let (gaps, lengths) = rest.split_at_checked(gap_bytes).ok_or(Damaged("it is cut off"))?;
    let mut plain = Vec::with_capacity(plain_bytes);
    let size = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(packed, &mut plain));
    if size.ok() != Some(plain_bytes) {
        return Err(Damaged("it does not decompress"));
    }
    Ok(Unpacked { version, plain, gaps, lengths })
}

#[inline(always)]
fn decode_columns(bytes: &[u8], body: &mut ChunkBody) -> Result<(), DecodeError> {
    use DecodeError::Damaged;
    let Unpacked { mut version, plain, gaps, lengths } = unpack(bytes)?;
    let (mut sequence, mut report, mut paths) = (plain.as_slice(), None, Vec::<(u32, _)>::new());
    let (mut measures, mut inside) = (Vec::new(), None);
    if version >= REPORTING {
        const UNREADABLE: DecodeError = Damaged("its report, samples or call paths do not parse");
        report = take(&mut sequence).ok_or(UNREADABLE)?;
        if version == WITH_INSIDE {
            inside = Some(take(&mut sequence).ok_or(UNREADABLE)?);
        }
        (paths, measures, version) = take(&mut sequence)
            .filter(|&(_, _, layout)| layout == LISTED || layout == IN_COLUMNS)
            .ok_or(UNREADABLE)?;
        let mut last = 0u32;
        for (at, _) in &mut paths {
            last = last.wrapping_add(*at);
            *at = last;
        }
    }
    let (head, (steps, gap_codes, length_codes)) =
        read_outline(version, &mut sequence, &mut body.shapes)
            .ok_or(Damaged("its outline does not parse"))?;
    let (notes, first_event, origin) = head;
    let shapes = &body.shapes;
    let events: u64 = steps.iter().map(|&(_, events)| u64::from(events)).sum();
    let index_bytes = if has_narrow_indices(shapes.len()) { 1 } else { 2 };
    if events > MAX_CHUNK_EVENTS as u64 || first_event > MAX_FIRST_EVENT {
        return Err(Damaged("it has too many events"));
    }
    body.step.clear();
    for (step, events) in steps {
        body.step.extend(std::iter::repeat_n(step, events as usize));
    }
    body.shape.clear();
    const UNEVEN: DecodeError = Damaged("its columns differ in length");
    if version == IN_COLUMNS {
        columns::read_sequence(sequence, events as usize, &mut body.shape).ok_or(UNEVEN)?;
    } else if sequence.len() != events as usize * index_bytes {
        return Err(UNEVEN);
    } else if index_bytes == 1 {
        body.shape.extend(sequence.iter().map(|&index| u32::from(index)));
    } else {
        let pairs = sequence.as_chunks().0.iter();
        body.shape.extend(pairs.map(|&pair| u32::from(u16::from_le_bytes(pair))));
    }
    if events > 0 && body.shape.iter().copied().fold(0, u32::max) as usize >= shapes.len() {
        return Err(Damaged("an event has no shape"));
    }
    times::read(lengths, &body.shape, &length_codes, (&mut body.end, Nanos))?;
    if gap_codes.is_empty() && gaps.is_empty() {
        body.start.clear();
    } else {
        times::read(gaps, &body.shape, &gap_codes, (&mut body.start, Nanos))?;
    }
    accumulate(origin, &mut body.start, &mut body.end)?;
    body.notes = Notes { report, paths, measures, inside, ..notes };
    body.first_event = first_event;
    Ok(())
}

/// What an outline has before its shapes, and between them and their sequence.
type Outline = ((Notes, u64, Nanos), (Vec<(Step, u32)>, Vec<Code>, Vec<Code>));

#[inline(always)]
fn read_outline(version: u8, bytes: &mut &[u8], shapes: &mut Vec<Shape>) -> Option<Outline> {
    let head = take(bytes)?;
    if version == LISTED {
        shapes::read(bytes, shapes)?;
        return Some((head, take(bytes)?));
    }
    columns::read_shapes(bytes, shapes)?;
    let (steps, gap_codes) = (take(bytes)?, columns::read_codes(bytes, shapes.len())?);
    Some((head, (steps, gap_codes, columns::read_codes(bytes, shapes.len())?)))
}

/// Turns gaps and lengths, none of them negative, into starts and ends. No gaps stand for zeros.
#[inline(always)]
fn accumulate(
    origin: Nanos,
    starts: &mut Vec<Nanos>,
    ends: &mut [Nanos],
) -> Result<(), DecodeError> {
    let any_bits = |times: &[Nanos]| times.iter().fold(0, |any, time| any | time.0);
    // A chunk has too few events for such lengths to wrap a sum, so only others need a wide one.
    let total_ns = || starts.iter().chain(&*ends).map(|time| i128::from(time.0 as u64)).sum();
    let wide_ns: Option<i128> = ((any_bits(starts) | any_bits(ends)) >> 44 != 0).then(total_ns);
    let mut now_ns = origin.0;
    if starts.is_empty() {
        for end in &mut *ends {
            now_ns = now_ns.wrapping_add(end.0);
            end.0 = now_ns;
        }
        if let Some((_, before)) = ends.split_last() {
            starts.push(origin);
            starts.extend_from_slice(before);
        }
    } else {
        for (start, end) in starts.iter_mut().zip(ends) {
            start.0 = now_ns.wrapping_add(start.0);
            now_ns = start.0.wrapping_add(end.0);
            end.0 = now_ns;
        }
    }
    let last_ns = i128::from(origin.0) + wide_ns.unwrap_or(now_ns.wrapping_sub(origin.0).into());
    if origin.0 < -MAX_TIME.0 || last_ns > i128::from(MAX_TIME.0) {
        return Err(DecodeError::Damaged("a time is out of range"));
    }
    Ok(())
}
