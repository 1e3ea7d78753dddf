//! Times, counts and names as people read them, so that every message spells them alike.

use crate::Nanos;

const NEAR_NAMES: usize = 5;
const REPEATED_BYTES: usize = 80;

/// Four significant digits in the unit that fits, spelt as the scenario flags take it.
pub fn time(nanos: Nanos) -> String {
    // Each bound is the first value that would round up to 1000 of the smaller unit.
    let (scale, unit) = match nanos.0.unsigned_abs() {
        0..1_000 => return format!("{nanos} ns"),
        1_000..999_950 => (1e3, "us"),
        999_950..999_950_000 => (1e6, "ms"),
        _ => (1e9, "s"),
    };
    let value = nanos.0 as f64 / scale;
    let decimals = [9.9995, 99.995, 999.95].iter().filter(|&&bound| value.abs() < bound).count();
    format!("{value:.decimals$} {unit}")
}

/// With commas between thousands.
pub fn count(number: impl Into<u64>) -> String {
    match number.into() {
        number @ ..1_000 => number.to_string(),
        number => format!("{},{:03}", count(number / 1_000), number % 1_000),
    }
}

/// "1 rank", "65,536 ranks".
pub fn counted(number: impl Into<u64>, noun: &str) -> String {
    let number = number.into();
    format!("{} {noun}{}", count(number), if number == 1 { "" } else { "s" })
}

/// Ascending ranks, as "rank 3" or "ranks 0..7, 9, 12..15, 20 and 31 more".
pub fn ranks(ranks: impl Iterator<Item = u32>) -> String {
    const NAMED_RUNS: usize = 4;
    let ranks: Vec<u32> = ranks.collect();
    let mut runs = ranks.chunk_by(|one, next| one + 1 == *next);
    let name = |run: &[u32]| match run {
        [first, .., last] => format!("{first}..{last}"),
        _ => run[0].to_string(),
    };
    let named = runs.by_ref().take(NAMED_RUNS).map(name).collect::<Vec<_>>().join(", ");
    match (ranks.len(), runs.map(<[u32]>::len).sum::<usize>()) {
        (1, _) => format!("rank {named}"),
        (_, 0) => format!("ranks {named}"),
        (_, more) => format!("ranks {named} and {} more", count(more as u64)),
    }
}

/// As much of a user's text as a message should repeat.
pub fn shorten(text: &str) -> &str {
    &text[..text.floor_char_boundary(REPEATED_BYTES)]
}

/// The few of `names` that are most like `wanted`, as a list in a sentence, or "none".
pub fn near_names<'a>(wanted: &str, names: impl Iterator<Item = &'a str>) -> String {
    let wanted = shorten(wanted).to_lowercase();
    let mut names: Vec<&str> = names.filter(|name| !name.is_empty()).collect();
    names.sort_unstable();
    names.dedup();
    names.sort_by_cached_key(|name| {
        let name = shorten(name).to_lowercase();
        (!name.contains(&wanted), strsim::damerau_levenshtein(&name, &wanted))
    });
    let near = names.iter().take(NEAR_NAMES).map(|name| format!("{:?}", shorten(name)));
    if names.is_empty() { "none".to_owned() } else { near.collect::<Vec<_>>().join(", ") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_have_four_digits_and_never_read_1000_of_a_small_unit() {
        let shown = [999, 1_000, 999_949, 999_950, 300_140_000, -4_900_000, 3_600_000_000_000];
        let expected =
            ["999 ns", "1.000 us", "999.9 us", "1.000 ms", "300.1 ms", "-4.900 ms", "3600 s"];
        assert_eq!(shown.map(|nanos| time(Nanos(nanos))), expected);
    }

    #[test]
    fn counts_are_grouped_and_agree_with_their_noun() {
        let shown = [0u32, 1, 1_002_003].map(|number| counted(number, "rank"));
        assert_eq!(shown, ["0 ranks", "1 rank", "1,002,003 ranks"]);
    }
}
