//! Whole numbers as data frames and spreadsheets write them: `3`, `3.0`, `3,0`, `9e+06`.
//!
//! Parsing is exact, since a float would drop the last digits of a time since 1970. A form that
//! could mean two numbers, or that shows lost digits, is refused.

#[derive(Clone, Copy)]
pub(super) struct Style {
    /// Whether a point can only be a decimal point, as in a table separated by commas.
    pub decimal_point: bool,
    pub meaning: Meaning,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Meaning {
    /// A fraction is rounded instead of refused.
    Time,
    Count,
    /// Every digit matters.
    Id,
}

/// A spreadsheet keeps 15 digits of a number, and a float hardly more.
const EXACT_IN_A_FLOAT: i128 = 1_000_000_000_000_000;
/// A float is written with at most so many.
const FLOAT_DIGITS: usize = 17;
const ROUNDED: &str = "has passed through a float, and may have lost its last digits; read and \
    save this column as text, as with `dtype=str` in pandas";

/// The number in a trimmed cell, `None` for no value, or what is wrong with it.
#[inline]
pub(super) fn parse(cell: &[u8], style: Style) -> Result<Option<i128>, &'static str> {
    if cell.is_empty() {
        return Ok(None);
    }
    match plain_digits(cell) {
        Some(value) => Ok(Some(value.into())),
        None => parse_decimal(cell, style),
    }
}

/// The number in 1 to 19 digits, with nothing else.
#[inline]
pub(crate) fn plain_digits(text: &[u8]) -> Option<u64> {
    let add = |value: u64, digit: &u8| {
        digit.is_ascii_digit().then(|| value * 10 + u64::from(digit - b'0'))
    };
    (1..=19).contains(&text.len()).then(|| text.iter().try_fold(0, add))?
}

/// Whether a cell, with any spaces or quote before it, starts as a number does.
pub(super) fn starts_as_one(cell: &[u8]) -> bool {
    cell.iter().find(|byte| !b" \t\"+-.".contains(byte)).is_some_and(u8::is_ascii_digit)
}

pub(super) fn is_missing(cell: &[u8]) -> bool {
    ["", "nan", "na", "n/a", "#n/a", "<na>", "null", "none", "-"]
        .iter()
        .any(|word| cell.eq_ignore_ascii_case(word.as_bytes()))
}

fn parse_decimal(cell: &[u8], style: Style) -> Result<Option<i128>, &'static str> {
    const NOT_A_NUMBER: &str = "is not a number; write plain digits, with no unit or separators";
    if !cell[0].is_ascii_digit() && is_missing(cell) {
        return Ok(None);
    }
    let text = str::from_utf8(cell).map_err(|_| NOT_A_NUMBER)?;
    let (sign, text) = match text.strip_prefix('-') {
        Some(rest) => (-1, rest),
        None => (1, text.strip_prefix('+').unwrap_or(text)),
    };
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, power)) => (mantissa, Some(power.parse::<i8>().map_err(|_| NOT_A_NUMBER)?)),
        None => (text, None),
    };
    let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let digits = || whole.bytes().chain(fraction.bytes());
    let count = whole.len() + fraction.len();
    if !(1..=37).contains(&count) || !digits().all(|digit| digit.is_ascii_digit()) {
        return Err(NOT_A_NUMBER);
    }
    let grouped =
        fraction.len() == 3 && matches!(whole.as_bytes(), [b'1'..=b'9', ..] if whole.len() < 4);
    if grouped && exponent.is_none() && !(style.decimal_point && mantissa.contains('.')) {
        return Err("may have a decimal mark or a thousands separator; write plain digits");
    }
    let value = digits().fold(0i128, |value, digit| value * 10 + i128::from(digit - b'0'));
    let shift = i32::from(exponent.unwrap_or(0)) - fraction.len() as i32;
    let scale = 10i128.checked_pow(shift.unsigned_abs());
    let may_be_rounded = style.meaning == Meaning::Id && count != text.len();
    let exact = |value: i128| match may_be_rounded && value >= EXACT_IN_A_FLOAT {
        true => Err(ROUNDED),
        false => Ok(Some(sign * value)),
    };
    if shift > 0 {
        let value = scale.and_then(|scale| value.checked_mul(scale)).ok_or("is too large")?;
        // A spreadsheet shows, and then saves, 6 digits of any number that has 12 or more.
        if value >= 100_000_000_000 && (3..=6).contains(&count) {
            return Err("has lost its last digits in a spreadsheet; save it with all its digits");
        }
        if style.meaning == Meaning::Time
            && value >> f64::MANTISSA_DIGITS > 0
            && count <= FLOAT_DIGITS
        {
            return Err(ROUNDED);
        }
        return exact(value);
    }
    let scale = scale.unwrap_or(i128::MAX);
    if value % scale != 0 && style.meaning != Meaning::Time {
        return Err("is not a whole number");
    }
    exact((value + scale / 2) / scale)
}
