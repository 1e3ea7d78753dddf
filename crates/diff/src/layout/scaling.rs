//! How one kind of a component's time goes with its number of ranks.

use itertools::Itertools;

/// A time by number of ranks, through the sizes that were recorded.
#[derive(Clone, Debug)]
pub(super) struct Curve {
    /// Ranks and times, ascending by ranks. Recordings of one size count with their mean.
    points: Vec<[f64; 2]>,
    /// The power of the number of ranks that the time would go by in a perfect program.
    ideal: f64,
}

/// The line through two points at `x`, on some scales.
fn line([a, b]: [[f64; 2]; 2], x: f64, [of_x, of_y]: [fn(f64) -> f64; 2]) -> f64 {
    let share = (of_x(x) - of_x(a[0])) / (of_x(b[0]) - of_x(a[0]));
    of_y(a[1]) + share * (of_y(b[1]) - of_y(a[1]))
}

impl Curve {
    /// Takes each recording's ranks and time.
    pub fn new(recorded: impl Iterator<Item = (u32, f64)>, ideal: f64) -> Self {
        let sizes = recorded.into_group_map().into_iter().sorted_by_key(|it| it.0);
        let mean = |(ranks, all): (u32, Vec<f64>)| {
            [ranks.into(), (all.iter().sum::<f64>() / all.len() as f64).max(1.)]
        };
        Self { points: sizes.map(mean).collect(), ideal }
    }

    /// The likeliest time on so many ranks, and then the least and the most.
    ///
    /// Between two recorded sizes it follows Amdahl's law, and a power law or a straight line bound it. Outside them it goes on from
    /// the nearest, and the bounds fan out: towards perfect scaling, and to half the trend.
    pub fn at(&self, ranks: f64) -> [f64; 3] {
        let (points, same) = (&self.points, |x| x);
        let above = points.partition_point(|it| it[0] < ranks);
        let nearest = points[above.min(points.len() - 1)];
        let by_power = |power: f64| nearest[1] * libm::pow(ranks / nearest[0], power);
        let spread = |likeliest: f64, others: &[f64]| {
            let all = || others.iter().copied();
            [likeliest, all().fold(likeliest, f64::min), all().fold(likeliest, f64::max)]
        };
        if nearest[0] == ranks {
            return [nearest[1]; 3];
        } else if points.len() == 1 {
            return spread(by_power(self.ideal), &[by_power(-1.), by_power(0.)]);
        }
        let is_inside = (1..points.len()).contains(&above);
        // Sizes that lie close together tell little of the trend.
        let is_apart = |it: &&[f64; 2]| (it[0] / nearest[0]).max(nearest[0] / it[0]) >= 1.3;
        let other = match above {
            _ if is_inside => points[above - 1],
            0 => *points.iter().find(is_apart).unwrap_or(&points[points.len() - 1]),
            _ => *points.iter().rfind(is_apart).unwrap_or(&points[0]),
        };
        let pair = [other, nearest];
        let power = libm::log(nearest[1] / other[1]) / libm::log(nearest[0] / other[0]);
        let amdahl = line(pair, ranks, [f64::recip, same]);
        let has_serial_part = (-1.0..=0.).contains(&power);
        if is_inside {
            let likeliest = if has_serial_part { amdahl } else { by_power(power) };
            return spread(likeliest, &[amdahl, by_power(power), line(pair, ranks, [same, same])]);
        }
        // What a cache gives beyond perfect scaling does not go on, and no time grows faster than the ranks.
        let likeliest = if has_serial_part { amdahl } else { by_power(power.clamp(-1., 1.)) };
        let trend = libm::log(likeliest / nearest[1]) / libm::log(ranks / nearest[0]);
        spread(likeliest, &[self.ideal, power.clamp(-1.5, 1.), trend / 2.].map(by_power))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn curve(time: impl Fn(f64) -> f64, sizes: &[u32]) -> Curve {
        Curve::new(sizes.iter().map(|&it| (it, time(it.into()))), -1.)
    }

    #[test]
    fn amdahls_law_comes_back_at_any_size() {
        let time = |ranks: f64| 1e6 + 1.2e8 / ranks;
        for ranks in [2., 8., 10., 20., 100.] {
            let [likeliest, least, most] = curve(time, &[8, 12, 21]).at(ranks);
            assert!(
                (likeliest / time(ranks) - 1.).abs() < 1e-9
                    && least <= likeliest
                    && likeliest <= most
            );
        }
    }

    #[test]
    fn the_range_holds_other_laws_and_widens_outside_the_sizes() {
        let surface = |ranks: f64| 1e8 / ranks + 1e7 / ranks.sqrt() + 1e5 * libm::log2(ranks);
        let own = curve(surface, &[8, 16]);
        let widths = [16., 24., 48., 128.].map(|ranks| {
            let [likeliest, least, most] = own.at(ranks);
            assert!((least..=most).contains(&surface(ranks)), "{ranks}");
            (most - least) / likeliest
        });
        assert!(widths[0] == 0. && widths.is_sorted_by(|a, b| a < b), "{widths:?}");
    }
}
