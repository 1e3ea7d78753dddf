//! Reads the fields of an answer. One that is missing counts as 0, or as empty.

use serde_json::Value;

pub(crate) fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub(crate) fn int(value: &Value) -> i64 {
    value.as_i64().unwrap_or(0)
}

pub(crate) fn number(value: &Value) -> u32 {
    int(value) as u32
}

pub(crate) fn numbers(value: &Value) -> Vec<u32> {
    list(value).iter().map(number).collect()
}

pub(crate) fn words(value: &Value) -> Vec<String> {
    list(value).iter().filter_map(Value::as_str).map(str::to_owned).collect()
}

/// The numbers of a list such as `[[0, 7], [12, 12]]`.
pub(crate) fn ranges(value: &Value) -> Vec<u32> {
    list(value).iter().flat_map(|ends| number(&ends[0])..=number(&ends[1])).collect()
}
