//! Writes entries of the table as the clauses of a scenario that takes them to their expectation.
//!
//! Entries that are alike share a clause, and more do as clauses run short. A shared clause takes
//! off a little too much rather than too little, since peers then still set the pace.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::{Activity, Clause, Scenario, Shortening};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::RankId;

use crate::Summary;
use crate::excess::{Overrun, Slowdown};
use crate::stats::quantile;
use crate::thresholds::SLIGHT_PARTS;

/// Trims of several regions are told apart by the share that they keep, in so many bands.
const KEPT_BANDS: f32 = 8.;
/// The paths in one flag. Linux takes 128 KiB in an argument, and quotes add some.
const LISTED_BYTES: usize = 48 << 10;

/// The settings of one flag.
#[derive(Default)]
pub(crate) struct Settings(pub Clause);

impl Settings {
    pub fn set(mut self, key: &str, value: impl Into<String>) -> Self {
        self.0.0.insert(key.to_owned(), value.into());
        self
    }

    /// They are ascending. All the job's need no setting.
    pub fn ranks(self, summary: &Summary, ranks: impl IntoIterator<Item = RankId>) -> Self {
        let all = Vec::from_iter(ranks.into_iter().map(|rank| (rank.0, rank.0)));
        if all.len() == summary.plan.ranks() as usize {
            self
        } else {
            self.set("rank", ranges(all))
        }
    }

    /// Takes ascending phases of one group. Any that is no step leaves all steps selected.
    pub fn steps(self, summary: &Summary, phases: impl IntoIterator<Item = Phase>) -> Self {
        let each =
            phases.into_iter().map(|own| summary.plan.step_of(own).map(|step| (own.0, step.0)));
        match each.collect::<Option<Vec<_>>>() {
            Some(steps) => self.set("step", ranges(steps)),
            None => self,
        }
    }

    pub fn region(self, summary: &Summary, region: Option<RegionId>) -> Self {
        let Some(path) = region.map(|region| summary.region_path(region)) else {
            return self;
        };
        let within = format!("/{path}/");
        let alike =
            summary.plan.regions.iter().filter(|own| format!("/{}/", own.path).contains(&within));
        let is_plain = !path.is_empty() && path.trim_matches('/') == path && alike.count() == 1;
        self.set(if is_plain { "region" } else { "only" }, path)
    }

    /// Takes one region or more.
    fn regions(self, summary: &Summary, regions: &BTreeSet<RegionId>) -> Self {
        if regions.len() == 1 {
            return self.region(summary, regions.first().copied());
        }
        let paths = regions.iter().map(|&own| summary.region_path(own).to_owned());
        self.set("only", Clause::list(&Vec::from_iter(paths)))
    }

    fn by(self, kept: f64) -> Self {
        self.set("by", format!("-{}%", (1e6 * (1. - kept.clamp(0., 1.))).round() / 1e4))
    }

    /// Adds the clause that leaves `kept`, a share, of an activity's time.
    pub fn scale(self, activity: Activity, kept: f64, to: &mut Scenario) {
        let own = self.by(kept);
        match activity {
            Activity::Calls => {
                to.slow_io.push(own.0.clone());
                to.slow_comm.push(own.set("kind", "residual").0);
            }
            _ => to.slow_compute.push(own.0),
        }
    }
}

/// Numbers are written as a range where their ascending keys follow each other.
fn ranges(all: Vec<(u32, u32)>) -> String {
    let range = |own: &[(u32, u32)]| match (own[0].1, own[own.len() - 1].1) {
        (first, last) if first == last => first.to_string(),
        (first, last) => format!("{first}..{last}"),
    };
    Vec::from_iter(all.chunk_by(|a, b| a.0 + 1 == b.0).map(range)).join(",")
}

/// Sorts items by a key that takes a coarseness: the finest that leaves at most `most` sets, or else
/// the coarsest. The sets with the most `size` come first, and those that hardly add to it are left out.
fn sets<T: Copy, K: Ord>(
    items: &[T],
    most: usize,
    key: impl Fn(T, f32) -> K,
    size: impl Fn(T) -> f32,
) -> Vec<Vec<T>> {
    let mut all = Vec::new();
    for coarseness in [0.004, 0.02, 0.1, 0.4, 1.5] {
        let mut sets = BTreeMap::<K, Vec<T>>::new();
        items.iter().for_each(|&own| sets.entry(key(own, coarseness)).or_default().push(own));
        all = sets.into_values().collect();
        if all.len() <= most {
            break;
        }
    }
    let sum = |set: &[T]| set.iter().map(|&own| size(own)).sum::<f32>();
    all.sort_by_cached_key(|set| -(sum(set) as i64));
    let mut slight = sum(items) / SLIGHT_PARTS as f32;
    while all
        .pop_if(|set| {
            slight -= sum(set);
            slight > 0.
        })
        .is_some()
    {}
    all
}

/// Divides a set by its regions, if their paths are too long for one flag.
fn within_a_word<'a>(summary: &Summary, set: Vec<&'a Overrun>) -> Vec<Vec<&'a Overrun>> {
    let (mut places, mut parts, mut bytes) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), 0);
    for own in set {
        let place = places.entry(own.region).or_insert_with(|| {
            bytes += summary.region_path(own.region).len() + 1;
            bytes / LISTED_BYTES
        });
        parts.entry(*place).or_default().push(own);
    }
    parts.into_values().collect()
}

/// It has at most `most` clauses, and more only to keep each short enough for a command line.
pub(crate) fn scenario(
    summary: &Summary,
    overruns: &[&Overrun],
    slowdowns: &[Slowdown],
    most: usize,
) -> Scenario {
    let mut mend = Scenario::default();
    let key = |own: &Slowdown, coarseness: f32| {
        let place = |phase: &Phase| {
            (phase.0 as f32 / (coarseness * own.steps().next_power_of_two() as f32 / 2.).max(1.))
                as u32
        };
        let (region, pace) =
            if coarseness < 0.1 { (own.region, own.pace) } else { (None, own.overall_pace) };
        (
            (own.activity, own.has_transfers()),
            summary.plan.group_at(*own.phases.start()),
            place(own.phases.start()),
            place(own.phases.end()),
            region,
            (pace.ln() / coarseness) as i32,
        )
    };
    let mut slow = sets(&Vec::from_iter(slowdowns), most / 2, key, |own| own.excess_ns);
    slow.truncate(most / 2);
    for set in &slow {
        let region = set[0].region.filter(|_| set.iter().all(|own| own.region == set[0].region));
        let paces = set
            .iter()
            .map(|own| f64::from(if region.is_some() { own.pace } else { own.overall_pace }));
        let [first, last] =
            [|own: &Slowdown| own.phases.start().0, |own: &Slowdown| own.phases.end().0]
                .map(|end| crate::stats::median_ns(set.iter().map(|own| end(own).into())) as u32);
        // Only a whole run's stretch can take start-up and shut-down in.
        let group = &summary.plan.groups[summary.plan.group_at(Phase(first))];
        let is_all = first <= group.start_up.0 + 1
            && last + 1 >= group.shut_down().0
            && set[0].is_throughout;
        let steps = (first..=last).map(Phase).filter(|&own| group.step_index(own).is_some());
        let settings = Settings::default()
            .ranks(summary, BTreeSet::from_iter(set.iter().map(|own| own.rank)))
            .region(summary, region);
        let settings = if is_all { settings } else { settings.steps(summary, steps) };
        match set.len() as f64 / paces.sum::<f64>() {
            kept if set[0].has_transfers() => mend.slow_comm.push(settings.by(kept).0),
            kept => settings.scale(set[0].activity, kept, &mut mend),
        }
    }
    let key = |own: &Overrun, coarseness: f32| {
        let (is_trim, size) = match own.by {
            Shortening::Scale(kept) | Shortening::Transfers(kept) => {
                (false, kept.ln() / coarseness.min(0.4))
            }
            Shortening::Trim { to_ns, .. } => {
                (true, (to_ns + own.excess_ns / 4.).ln() / coarseness)
            }
        };
        let place = (summary.plan.group_at(own.phase), summary.plan.step_of(own.phase).is_some());
        ((own.activity, own.is_spread), own.is_tracer(), place, is_trim, size as i32)
    };
    let region = |own: &Overrun| own.only().filter(|_| own.activity != Activity::Away);
    let (most, size) = (most - slow.len(), |own: &Overrun| own.excess_ns);
    let apart = |own: &Overrun, coarseness| {
        let (activity, is_tracer, place, is_trim, size) = key(own, coarseness);
        (activity, is_tracer, region(own), place, is_trim, size)
    };
    let mut long = sets(overruns, most, apart, size);
    if long.len() > most {
        // Regions share a trim only if about the same share of their pieces is to stay.
        let kept = |own: &Overrun| match own.by {
            Shortening::Trim { to_ns, .. } => (KEPT_BANDS * to_ns / (to_ns + own.excess_ns)) as i32,
            _ => 0,
        };
        long = sets(overruns, most, |own, coarseness| (key(own, coarseness), kept(own)), size);
    }
    for set in long.into_iter().take(most).flat_map(|set| within_a_word(summary, set)) {
        let phases = BTreeSet::from_iter(
            set.iter().flat_map(|own| own.phases.start().0..=own.phases.end().0),
        );
        let settings = Settings::default()
            .ranks(summary, BTreeSet::from_iter(set.iter().map(|own| own.rank)))
            .steps(summary, phases.into_iter().map(Phase));
        let settings = match set.iter().map(|own| region(own)).collect() {
            Some(regions) => settings.regions(summary, &regions),
            None => settings,
        };
        let has_steps = settings.0.0.contains_key("step");
        let of = |value: &dyn Fn(&Overrun, [f32; 2]) -> f32, share: f32| {
            let values = set.iter().map(|own| match own.by {
                Shortening::Scale(kept) | Shortening::Transfers(kept) => kept,
                Shortening::Trim { over_ns, to_ns } => value(own, [over_ns, to_ns]),
            });
            quantile(&mut Vec::from_iter(values), share)
        };
        let to = of(&|_, [_, to_ns]| to_ns, 0.4);
        let over_ns = of(
            &|own, [over_ns, _]| if has_steps { over_ns } else { over_ns.max(own.longest_ns / 2.) },
            0.1,
        );
        let settings = match (set[0].by, set[0].activity) {
            (Shortening::Scale(_), activity) if has_steps => {
                settings.scale(activity, to.into(), &mut mend);
                continue;
            }
            (Shortening::Scale(_) | Shortening::Transfers(_), _) => continue,
            (_, Activity::Compute) => settings.set("of", "work"),
            (_, Activity::Calls) => settings.set("of", "calls"),
            (_, Activity::Away) => {
                settings.set("of", if set[0].is_tracer() { "tracer" } else { "off-cpu" })
            }
        };
        let [over, to] = [over_ns.max(to), to].map(|ns| format!("{}ns", ns as i64));
        mend.trim.push(settings.set("over", over).set("to", to).0);
    }
    mend
}
