//! Numbers with units, as people write them. A bare number is refused where it could mean two
//! things.

use std::ops::RangeInclusive;

pub(super) use ripplecast_scenario::whole;
use ripplecast_trace::MAX_TIME;

use super::{ScenarioError, refuse};

const HOUR_NS: f64 = 3600e9;

fn scaled(text: &str, units: &[(&str, f64)], example: &str) -> Result<f64, ScenarioError> {
    let number = |&(unit, factor): &(&str, f64)| {
        Some(text.trim().strip_suffix(unit)?.trim_end().parse::<f64>().ok()? * factor)
    };
    match units.iter().find_map(number).filter(|value| value.is_finite()) {
        Some(value) => Ok(value),
        None if text.trim() == "0" => Ok(0.),
        None => refuse(format!("{text:?} is not a number with a unit, such as {example}")),
    }
}

/// In nanoseconds, not rounded, since the time for one byte is a fraction of one.
pub(super) fn exact_ns(text: &str) -> Result<f64, ScenarioError> {
    let ns = any_ns(text)?;
    if ns.abs() > HOUR_NS { refuse(format!("{text} is over the limit of an hour")) } else { Ok(ns) }
}

fn any_ns(text: &str) -> Result<f64, ScenarioError> {
    let units = [
        ("ps", 1e-3),
        ("ns", 1.),
        ("us", 1e3),
        ("µs", 1e3),
        ("μs", 1e3),
        ("ms", 1e6),
        ("s", 1e9),
        ("min", 60e9),
        ("h", HOUR_NS),
    ];
    scaled(text, &units, "300ms")
}

/// The length of a piece of work, which may be as long as any that a trace holds.
pub(super) fn length_ns(text: &str) -> Result<i64, ScenarioError> {
    // Past a hundred days, a float no longer holds every nanosecond.
    let ns = match text.strip_suffix("ns").and_then(|whole| whole.parse().ok()) {
        Some(ns) => ns,
        None => libm::round(any_ns(text)?) as i64,
    };
    match ns {
        ..0 => refuse(format!("{text} is negative")),
        _ if ns > MAX_TIME.0 => refuse(format!("{text} is over the limit of 146 years")),
        _ => Ok(ns),
    }
}

pub(super) fn signed_ns(text: &str) -> Result<i64, ScenarioError> {
    Ok(libm::round(exact_ns(text)?) as i64)
}

pub fn duration_ns(text: &str) -> Result<i64, ScenarioError> {
    match signed_ns(text)? {
        ..0 => refuse(format!("{text} is negative")),
        ns => Ok(ns),
    }
}

/// As a fraction: 20% is 0.2.
pub fn percent(text: &str, allowed: RangeInclusive<f64>) -> Result<f64, ScenarioError> {
    let percent = scaled(text, &[("%", 1.)], "20%")?;
    if allowed.contains(&percent) {
        Ok(percent / 100.)
    } else {
        refuse(format!("{text} is not between {}% and {}%", allowed.start(), allowed.end()))
    }
}

pub(super) fn bytes_per_second(text: &str) -> Result<f64, ScenarioError> {
    let units = [("MB/s", 1e6), ("GB/s", 1e9), ("Mbit/s", 1.25e5), ("Gbit/s", 1.25e8)];
    match scaled(text, &units, "50% or 12.5GB/s")? {
        ..1e3 => refuse(format!("{text} is under the limit of 1 kB/s")),
        rate => Ok(rate),
    }
}

/// `7`, `0..15`, `16..` or `1,4,8..11`. Ranges are inclusive.
pub(super) fn ranges(text: &str) -> Result<Vec<RangeInclusive<u32>>, ScenarioError> {
    let range = |piece: &str| {
        let end = |text: &str, open| if text.trim().is_empty() { Ok(open) } else { whole(text) };
        let range = match piece.split_once("..") {
            Some((first, last)) => end(first, 0)?..=end(last, u32::MAX)?,
            None => whole(piece)?..=whole(piece)?,
        };
        if range.is_empty() { refuse(format!("{piece} runs backwards")) } else { Ok(range) }
    };
    text.split(',').map(range).collect()
}
