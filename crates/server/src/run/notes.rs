//! A run's notes, which must hold for every value of its sweep or say for which they do.

use std::cmp::Reverse;

use ripplecast_sim::Sweep;

/// A longer value is named by its place.
const LONGEST_VALUE: usize = 40;
/// The most that the notes of single values may take, since the catalogue holds them.
pub(super) const VALUES_BYTES: usize = 16 << 10;

/// `each` has the notes of each value. Those that all share come first, as they are.
pub(super) fn of_values(sweep: Option<&Sweep>, each: &[Vec<String>]) -> Vec<String> {
    let mut notes = Vec::<(&String, Vec<usize>)>::new();
    for (value, note) in
        each.iter().enumerate().flat_map(|(at, own)| own.iter().map(move |it| (at, it)))
    {
        match notes.iter_mut().find(|(known, _)| *known == note) {
            Some((_, values)) => {
                values.extend(Some(value).filter(|_| values.last() != Some(&value)))
            }
            None => notes.push((note, vec![value])),
        }
    }
    notes.sort_by_key(|(_, values)| Reverse(values.len()));
    let (mut all, mut bytes, mut left_out) = (Vec::new(), 0, 0);
    for (note, values) in notes {
        let Some(Sweep { setting, values: texts }) = sweep.filter(|_| values.len() < each.len())
        else {
            all.push(note.clone());
            continue;
        };
        let name = |&at: &usize| match &texts[at] {
            text if text.len() <= LONGEST_VALUE => text.clone(),
            _ => format!("value {}", at + 1),
        };
        let note = format!(
            "With {setting} at {}: {note}",
            Vec::from_iter(values.iter().map(name)).join(" or ")
        );
        bytes += note.len();
        if bytes <= VALUES_BYTES { all.push(note) } else { left_out += 1 }
    }
    all.extend((left_out > 0).then(|| {
        format!("Single values have {left_out} more notes. A sweep of fewer values shows them.")
    }));
    all
}
