//! Numbers as people read them.

use ripplecast_trace::Nanos;
pub use ripplecast_trace::words::{count, counted, time};

pub fn signed_time(nanos: Nanos) -> String {
    format!("{}{}", if nanos.0 > 0 { "+" } else { "" }, time(nanos))
}

/// With two decimals, or up to six where a change would otherwise read as none.
pub fn signed_percent(percent: Option<f64>) -> String {
    let Some(percent) = percent else { return "-".into() };
    if percent == 0. {
        return "0%".into();
    }
    let decimals =
        2 + [1e-2, 1e-3, 1e-4, 1e-5].iter().filter(|&&bound| percent.abs() < bound).count();
    format!("{percent:+.decimals$}%")
}

/// `part` as a percentage of `whole`.
pub fn share(part: Nanos, whole: Nanos) -> String {
    match whole.0 {
        0 => "-".into(),
        whole => format!("{:.1}%", part.0 as f64 * 100. / whole as f64),
    }
}

/// With three significant digits, or as a whole number from 100 on.
pub fn figure(value: f64) -> String {
    let decimals = (2. - value.log10().floor()).clamp(0., 12.) as usize;
    format!("{value:.decimals$}")
}

pub fn years_a_day(years: f64) -> String {
    format!("{} simulated years a day", figure(years))
}

pub fn bytes(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}
