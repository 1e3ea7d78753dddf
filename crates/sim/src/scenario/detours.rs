//! Reads a list of measured detours. They come out in order, and none overlaps the next.

use super::units::duration_ns;
use super::{ScenarioError, refuse};

const MAX_DETOURS: usize = 20_000;
/// Leaves room for sums, and holds any time since 1970.
const MAX_TIME_NS: i64 = 1 << 62;

/// Starts and lengths, from lines that hold one of each, or from a table with a header.
pub(super) fn read(text: &str) -> Result<Vec<(i64, i64)>, ScenarioError> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    let mut detours: Vec<(i64, i64)> = Vec::new();
    let (mut columns, mut width) = ((0, 1), 2);
    let mut has_header_below = text.split(['\n', '\r']).any(|line| header(&cells(line)).is_some());
    for (number, line) in (1..).zip(text.split(['\n', '\r'])) {
        let cells = cells(line);
        // A spreadsheet's `#DIV/0!` is no comment.
        let comment = line.trim_end() == "#" || line.starts_with("# ");
        if comment || cells.iter().all(|cell| cell.is_empty()) {
            continue;
        }
        if let Some(places) = header(&cells) {
            (columns, width, has_header_below) = (places, cells.len(), false);
            continue;
        }
        let is_title = has_header_below && detours.is_empty() && time_ns(cells[0]).is_err();
        if is_title {
            continue;
        }
        // A number with thousands separators would make more cells than there are columns.
        let fits = cells.iter().skip(width).all(|cell| cell.is_empty());
        let detour = match (cells.get(columns.0), cells.get(columns.1)) {
            (Some(start), Some(length)) if fits => {
                time_ns(start).and_then(|start_ns| Ok((start_ns, time_ns(length)?)))
            }
            _ => refuse("it should hold a start and a length, with no thousands separators"),
        };
        let detour = detour.or_else(|cause| {
            refuse(format!(
                "line {number} of the detours: {cause}. The columns are start_ns and length_ns"
            ))
        })?;
        if detours.last().is_some_and(|&(start_ns, ns)| detour.0 < start_ns + ns) {
            return refuse(format!("the detour on line {number} starts before the last has ended"));
        }
        if detours.len() == MAX_DETOURS {
            return refuse(format!("the limit is {MAX_DETOURS} detours; the list repeats"));
        }
        detours.push(detour);
    }
    if detours.is_empty() { refuse("it lists no detour") } else { Ok(detours) }
}

/// The places of the two columns, whatever their names' case, spaces and punctuation.
fn header(cells: &[&str]) -> Option<(usize, usize)> {
    let letters = |cell: &str| cell.replace(|c: char| !c.is_alphanumeric(), "").to_lowercase();
    let place = |name| cells.iter().position(|cell| letters(cell) == name);
    place("startns").zip(place("lengthns"))
}

fn cells(line: &str) -> Vec<&str> {
    let cells: Vec<&str> = match [';', ',', '\t'].into_iter().find(|&mark| line.contains(mark)) {
        Some(separator) => line.split(separator).collect(),
        None => line.split_whitespace().collect(),
    };
    cells.into_iter().map(|cell| cell.trim().trim_matches('"')).collect()
}

/// `40.000` could be forty or forty thousand, so a fraction needs a unit or an exponent.
fn time_ns(cell: &str) -> Result<i64, ScenarioError> {
    let plain = cell.strip_suffix(".0").unwrap_or(cell).parse().ok();
    let real = || cell.parse::<f64>().ok().filter(|_| cell.contains(['e', 'E']));
    match plain.or_else(|| real().map(|ns| libm::round(ns) as i64)) {
        Some(ns @ 0..MAX_TIME_NS) => Ok(ns),
        _ => duration_ns(cell),
    }
}

#[test]
fn a_header_may_follow_a_title_and_be_spelt_as_words() {
    for top in ["sep=;\nLength (ns);Start Ns", "Noise on node 7\n\nValues;;\nlength_ns;start_ns"] {
        assert_eq!(read(&format!("{top}\n40;0\n12;900\n")).unwrap(), [(0, 40), (900, 12)]);
    }
    assert!(read("start_us,length_us\n0,40\n").is_err());
    assert!(read("start_ns,length_ns\nabout 0,40\n900,12\nstart_ns,length_ns\n").is_err());
}
