//! The model time that one step of a job simulates, which gives its throughput.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use crate::Nanos;

const DAYS_A_YEAR: f64 = 365.;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepLength(Duration);

impl StepLength {
    /// The key of the label in which a trace keeps it.
    pub const LABEL: &str = "step-length";

    /// The model years that a day of the machine simulates. None for steps that take no time.
    pub fn years_per_day(self, mean_step: Nanos) -> Option<f64> {
        (mean_step > Nanos::ZERO)
            .then(|| self.0.as_secs_f64() * 1e9 / mean_step.0 as f64 / DAYS_A_YEAR)
    }
}

impl FromStr for StepLength {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let cure = "give the model time of one step with its unit, such as 1200s, 20min or 1d";
        match humantime::parse_duration(text) {
            Ok(length) if !length.is_zero() => Ok(Self(length)),
            Ok(_) => Err(format!("a step's length cannot be 0: {cure}")),
            Err(error) => Err(format!("{error}: {cure}")),
        }
    }
}

impl fmt::Display for StepLength {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}

#[test]
fn a_day_of_the_model_in_a_second_is_237_years_a_day() {
    let years = |text: &str| text.parse::<StepLength>().ok()?.years_per_day(Nanos(1_000_000_000));
    assert_eq!(years("1d").map(f64::round), Some(237.));
    assert_eq!([years("86400s"), years("1440min"), years("24.0h")], [years("1d"); 3]);
    assert_eq!([years("0s"), years("1200"), years("-5s")], [None; 3]);
}
