//! The figures that decide what is priced and listed, each with its reason.

/// A change of all ranks counts from so many standard errors, and one rank's from so many. One rank in
/// two million is further off by chance.
pub const ERRORS: f64 = 3.5;
pub const RANK_ERRORS: f64 = 5.;
/// A pace that wanders does not average out, so two runs may differ by so many times as much as their parts.
pub const WANDERINGS: f64 = 2.5;
/// Smaller shares of a region's time, or of its pieces, are no change.
pub const LEAST_SHARE: f64 = 0.003;
pub const LEAST_COUNT_SHARE: f64 = 0.01;
/// Ranks with the same work on the same hardware differ by about half of this share.
pub const LEAST_RANK_SHARE: f64 = 0.02;
/// The longest of more pieces is longer by chance, by up to about this share.
pub const LONGEST_SHARE: f64 = 0.03;
/// A rank within this share of the median does what the others do.
pub const ALIKE_SHARE: f64 = 0.05;
/// A rank is named beside one that changed up to so many times as much.
pub const NAMED_PARTS: f64 = 8.;
/// A change is priced from this share of a step on one rank. Messages pass their time on to each other,
/// so less counts for them.
pub const PRICED_SHARE: f64 = 0.001;
pub const PRICED_TRANSFER_SHARE: f64 = 0.0002;
/// So many changes are priced one by one, and the others by their causes.
pub const MOST_PRICED: usize = 10;
/// So many of the largest are priced in two orders.
pub const MOST_REORDERED: usize = 5;
/// A cause is listed from this share of a step, as in `diagnose`, and then its parts from this one.
pub const LISTED_SHARE: f64 = 0.01;
pub const LISTED_PART_SHARE: f64 = 0.002;
/// A change lies in a region that has this share of it.
pub const MAIN_SHARE: f64 = 0.8;
