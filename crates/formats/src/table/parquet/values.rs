//! Spells a column's values by its type, with times in nanoseconds and every digit of a decimal.

use std::io::Write;

use arrow_array::cast::AsArray;
use arrow_array::types::{self, ArrowPrimitiveType};
use arrow_array::{Array, downcast_integer};
use arrow_schema::{DataType, Field, TimeUnit};

use crate::table::cells::{self, Column};
use crate::table::header::column_named;

const EXACT_IN_A_DOUBLE: f64 = 1e15;

/// Writes the cell of a row, or says what is wrong with it.
pub(super) type Spell<'a> = Box<dyn Fn(usize, &mut Vec<u8>) -> Result<(), String> + 'a>;

pub(super) fn check(field: &Field) -> Result<(), String> {
    let (name, kind) = (field.name(), field.data_type());
    match spelling(field, &arrow_array::new_empty_array(kind)) {
        Some(_) => Ok(()),
        None if kind.is_nested() => {
            Err(format!("the column `{name}` is nested; give each row one number or text"))
        }
        None => Err(format!(
            "the column `{name}` has the type {kind}; save it as whole numbers or text"
        )),
    }
}

/// For a field that has been checked.
pub(super) fn of<'a>(field: &'a Field, array: &'a dyn Array) -> Spell<'a> {
    let (spell, nulls) =
        (spelling(field, array).expect("its type is known"), array.logical_nulls());
    Box::new(move |row, cell| match nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
        true => Ok(()),
        false => spell(row, cell),
    })
}

/// Its digits, followed by `unit`.
fn whole<'a, T>(array: &'a dyn Array, unit: impl Into<String>) -> Spell<'a>
where
    T: ArrowPrimitiveType<Native: Into<i128>>,
{
    let (array, unit) = (array.as_primitive::<T>(), unit.into());
    Box::new(move |row, cell| {
        cell.extend_from_slice(itoa::Buffer::new().format(array.value(row).into()).as_bytes());
        cell.extend_from_slice(unit.as_bytes());
        Ok(())
    })
}

/// pandas keeps whole numbers with gaps as fractions, and may write a gap as NaN.
fn fraction<'a, T>(field: &'a Field, array: &'a dyn Array, exact_below: f64) -> Spell<'a>
where
    T: ArrowPrimitiveType<Native: Into<f64>>,
{
    let array = array.as_primitive::<T>();
    Box::new(move |row, cell| {
        let number: f64 = array.value(row).into();
        let written = match number.abs() {
            size if size >= exact_below => {
                return Err(format!(
                    "`{}` {number} is a float, and may have lost its last digits; save the column as 64-bit integers",
                    field.name()
                ));
            }
            // This shows the table's reader that digits may be lost.
            size if size >= EXACT_IN_A_DOUBLE => write!(cell, "{number:.1}"),
            size if size.is_nan() => Ok(()),
            _ => write!(cell, "{number}"),
        };
        written.map_err(|error| error.to_string())
    })
}

fn text<'a>(field: &Field, value: impl Fn(usize) -> &'a [u8] + 'a) -> Spell<'a> {
    // The table's reader takes a spreadsheet's guard off names.
    let is_name = [Column::Node, Column::Region]
        .map(|it| Some(it as usize))
        .contains(&column_named(field.name()));
    Box::new(move |row, cell| {
        let bytes = value(row);
        let guarded = str::from_utf8(bytes).ok().filter(|_| is_name).map(cells::guard);
        cell.extend_from_slice(guarded.as_ref().map_or(bytes, |text| text.as_bytes()));
        Ok(())
    })
}

fn spelling<'a>(field: &'a Field, array: &'a dyn Array) -> Option<Spell<'a>> {
    use TimeUnit::{Microsecond, Millisecond, Nanosecond, Second};
    macro_rules! integer {
        ($kind:ty) => {
            whole::<$kind>(array, "")
        };
    }
    let [seconds, millis, micros] = ["000000000", "000000", "000"];
    let kind = array.data_type();
    Some(downcast_integer! {
        kind => (integer),
        DataType::Null => Box::new(|_, _| Ok(())),
        DataType::Float16 => fraction::<types::Float16Type>(field, array, f64::from(1 << 11)),
        DataType::Float32 => fraction::<types::Float32Type>(field, array, f64::from(1 << 24)),
        DataType::Float64 => fraction::<types::Float64Type>(field, array, (1u64 << f64::MANTISSA_DIGITS) as f64),
        DataType::Decimal32(_, scale) => whole::<types::Decimal32Type>(array, power(*scale)),
        DataType::Decimal64(_, scale) => whole::<types::Decimal64Type>(array, power(*scale)),
        DataType::Decimal128(_, scale) => whole::<types::Decimal128Type>(array, power(*scale)),
        DataType::Timestamp(Second, _) => whole::<types::TimestampSecondType>(array, seconds),
        DataType::Timestamp(Millisecond, _) => whole::<types::TimestampMillisecondType>(array, millis),
        DataType::Timestamp(Microsecond, _) => whole::<types::TimestampMicrosecondType>(array, micros),
        DataType::Timestamp(Nanosecond, _) => whole::<types::TimestampNanosecondType>(array, ""),
        DataType::Duration(Second) => whole::<types::DurationSecondType>(array, seconds),
        DataType::Duration(Millisecond) => whole::<types::DurationMillisecondType>(array, millis),
        DataType::Duration(Microsecond) => whole::<types::DurationMicrosecondType>(array, micros),
        DataType::Duration(Nanosecond) => whole::<types::DurationNanosecondType>(array, ""),
        DataType::Time32(Second) => whole::<types::Time32SecondType>(array, seconds),
        DataType::Time32(Millisecond) => whole::<types::Time32MillisecondType>(array, millis),
        DataType::Time64(Microsecond) => whole::<types::Time64MicrosecondType>(array, micros),
        DataType::Time64(Nanosecond) => whole::<types::Time64NanosecondType>(array, ""),
        DataType::Utf8 => text(field, |row| array.as_string::<i32>().value(row).as_bytes()),
        DataType::LargeUtf8 => text(field, |row| array.as_string::<i64>().value(row).as_bytes()),
        DataType::Utf8View => text(field, |row| array.as_string_view().value(row).as_bytes()),
        DataType::Binary => text(field, |row| array.as_binary::<i32>().value(row)),
        DataType::LargeBinary => text(field, |row| array.as_binary::<i64>().value(row)),
        DataType::BinaryView => text(field, |row| array.as_binary_view().value(row)),
        DataType::Boolean => text(field, |row| if array.as_boolean().value(row) { b"true" } else { b"false" }),
        DataType::Dictionary(..) => {
            let array = array.as_any_dictionary();
            let spell = spelling(field, array.values())?;
            let keys = if array.values().is_empty() { Vec::new() } else { array.normalized_keys() };
            Box::new(move |row, cell| keys.get(row).map_or(Ok(()), |&key| spell(key, cell)))
        }
        _ => return None,
    })
}

/// What follows the digits of a decimal with so many places.
fn power(scale: i8) -> String {
    if scale == 0 { String::new() } else { format!("e{}", -i16::from(scale)) }
}
