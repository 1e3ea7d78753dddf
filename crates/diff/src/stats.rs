//! Statistics that hold while some of the values are disturbed.

use std::f64::consts::SQRT_2;

/// The value with this share of the others below it, or zero.
pub fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    let Some(last) = values.len().checked_sub(1) else { return 0. };
    *values.select_nth_unstable_by((last as f64 * share) as usize, f64::total_cmp).1
}

/// The lower one of two.
pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    quantile(values, 0.5)
}

/// Of all values between the two medians, the one nearest to zero. So a change of half the ranks is theirs.
pub fn common(values: impl Iterator<Item = f64> + Clone) -> f64 {
    0f64.clamp(median(values.clone()), -median(values.map(|value| -value)))
}

/// The standard deviation of values around zero, from their median size.
pub fn spread(values: impl Iterator<Item = f64>) -> f64 {
    1.48 * median(values.map(f64::abs))
}

/// `value`, as far as it lies between zero and `bound`.
pub fn toward_zero(value: f64, bound: f64) -> f64 {
    value.clamp(bound.min(0.), bound.max(0.))
}

/// The standard error of a series' mean, as a share of that. It goes by how steps differ from earlier ones,
/// at the distance where they differ least, so that neither a rhythm nor a slow stretch counts as chance.
pub fn relative_error(values: &[f64]) -> f64 {
    const LONGEST_PERIOD: usize = 12;
    /// Makes up for the fifth that is left out, in a normal distribution.
    const UNTRIMMED: f64 = 1.5;
    let deviation = |distance: usize| {
        let pairs = values.iter().zip(&values[distance..]);
        let mut squares = Vec::from_iter(pairs.map(|(a, b)| (a - b) * (a - b) / 2.));
        let kept = squares.len() - squares.len() / 5;
        squares.sort_unstable_by(f64::total_cmp);
        UNTRIMMED * (squares[..kept].iter().sum::<f64>() / kept as f64).sqrt()
    };
    let Some(neighbours) = (values.len() > 1).then(|| deviation(1)) else { return 0. };
    // The least of many estimates is low by chance, so only a clear rhythm counts.
    let periodic = (2..=LONGEST_PERIOD.min(values.len() / 3)).map(|period| 2. * deviation(period));
    let count = values.len() as f64;
    periodic.fold(neighbours, f64::min) * count.sqrt() / values.iter().sum::<f64>().max(1.)
}

/// The same with every step counted, so that a few long ones widen it. A slow stretch still does not.
pub fn relative_error_with_spikes(values: &[f64]) -> f64 {
    let squares = values.windows(2).map(|pair| (pair[0] - pair[1]).powi(2) / 2.);
    squares.sum::<f64>().sqrt() / values.iter().sum::<f64>().max(1.)
}

/// The standard deviation of a series' level, if that wanders: values differ more from distant ones than from
/// their neighbours, and parts differ more than single values explain. A trend or a jump counts for little.
pub fn wander(values: &[f64]) -> f64 {
    const PARTS: usize = 12;
    /// A median scatters 1.25 times as much as a mean, and twice that is clear.
    const CLEAR: f64 = 2.5;
    let length @ 3.. = values.len() / PARTS else { return 0. };
    let [near, far] = [1, 2 * length].map(|distance| {
        let changes = values.iter().zip(&values[distance..]).map(|(early, late)| late - early);
        let trend = median(changes.clone());
        spread(changes.map(|change| change - trend)) / SQRT_2
    });
    let levels = Vec::from_iter(values.chunks_exact(length).map(|it| median(it.iter().copied())));
    let count = levels.len() as f64;
    let mean = levels.iter().sum::<f64>() / count;
    let of_parts = (levels.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / (count - 1.)).sqrt();
    match of_parts * (length as f64).sqrt() > CLEAR * near {
        true => of_parts.min((far * far - near * near).max(0.).sqrt()),
        false => 0.,
    }
}

#[test]
fn neither_a_rhythm_nor_a_slow_stretch_is_chance() {
    let error =
        |of: fn(u32) -> u32| relative_error(&Vec::from_iter((0..100).map(of).map(f64::from)));
    assert_eq!(error(|step| 1 + step % 3), 0.);
    assert_eq!(error(|step| 1 + step / 50), 0.);
    assert!((0.02..0.08).contains(&error(|step| 1 + step * step * step % 101 % 3)));
}
