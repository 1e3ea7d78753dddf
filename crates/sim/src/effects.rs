//! What a variant's slow-downs and noise do to each class of work in one tile.
//!
//! Ranks that the same rules select, in the phases that they are in, share a *profile*.

use ripplecast_tile::program::Class;
use ripplecast_tile::{Phase, ShardId, WorkKind};
use ripplecast_trace::RankId;

use crate::model::{Rule, Rules};
use crate::rewrite::Kinds;
use crate::scenario::changes::{Change, CommKind};

/// Factors have 32 bits after the point.
pub(crate) const ONE: i64 = 1 << 32;
/// The fraction of a nanosecond with which a leg begins, so that it rounds to the nearest.
pub(crate) const HALF: i64 = ONE / 2;

/// The kernel's factors have 64 bits in all.
pub(crate) const MAX_KERNEL_FACTOR: f64 = (1 << 30) as f64;

/// `ns` times a factor, plus the fraction that the work before it left over: whole nanoseconds, and
/// the new fraction. So a leg scales alike however it is divided.
/// It gives what the kernel does, for a factor of any size. A result that does not fit is the most
/// that does, which the limits then refuse.
#[inline(always)]
pub(crate) fn scale(ns: i64, factor: impl Into<i128>, fraction: i64) -> (i64, i64) {
    let (ns, factor) = (i128::from(ns), factor.into());
    // One instruction multiplies two words.
    let product =
        i64::try_from(factor).map_or_else(|_| ns.saturating_mul(factor), |it| ns * i128::from(it));
    let exact = product.saturating_add(fraction.into());
    ((exact >> 32).try_into().unwrap_or(i64::MAX), (exact as u32).into())
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Effect {
    /// Of no use past [`MAX_KERNEL_FACTOR`].
    pub work: i64,
    /// The same as a number.
    pub factor: f64,
    /// The factors of point-to-point edges, and of those of collectives.
    pub edge: [i64; 2],
    /// A bit for each source of noise that applies.
    pub noise: u32,
}

impl Effect {
    pub fn most_edge_factor(&self) -> f64 {
        self.edge[0].max(self.edge[1]) as f64 / ONE as f64
    }

    /// The factor of work, however large.
    #[inline]
    pub fn any_work(&self) -> i128 {
        if self.factor > MAX_KERNEL_FACTOR { fixed(self.factor) } else { self.work.into() }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Effects {
    /// The indices of the rules that tell work apart in this shard.
    rules: Vec<usize>,
    /// Whether any of them scales time.
    pub scales: bool,
    /// Whether any of them selects by rank or step. If not, every profile is 0.
    pub varies: bool,
    /// No time is scaled by more than this whole number.
    pub most: i64,
    /// For each profile, the rules that hold and where its effects begin.
    profiles: Vec<(Vec<usize>, usize)>,
    holding: Vec<usize>,
    /// By profile, then by class.
    table: Vec<Effect>,
    /// A balanced rank has factors of its own in each step, and a tile may have as many classes as
    /// it has of those. So they are applied as effects are looked up.
    balanced: Vec<Balanced>,
    /// For each rule that balances, the classes that it scales.
    balanced_classes: Vec<Vec<bool>>,
}

/// One factor of a profile. Its number is [`BALANCED`] plus the place of its last one.
#[derive(Debug)]
struct Balanced {
    /// The profile without it.
    before: usize,
    /// An index into `balanced_classes`.
    classes: usize,
    factor: f64,
}

const BALANCED: usize = 1 << 30;

impl Effects {
    pub fn new(rules: &Rules, shard: ShardId, classes: &[Class]) -> Self {
        let (mut effects, most) = (Self::default(), rules.most_factor(shard));
        for (index, rule @ Rule { selection, change, .. }) in rules.in_shard(shard) {
            let [ranks, steps, regions] = selection.limits();
            let scales = matches!(
                change,
                Change::SlowComm { .. }
                    | Change::SlowCompute { .. }
                    | Change::SlowIo { .. }
                    | Change::Balance
            );
            // Noise is only ever drawn for the ranks that have it.
            if scales || matches!(change, Change::Jitter { .. }) && (steps || regions) {
                effects.rules.push(index);
                let scaled = |class: &Class| {
                    class.kind == WorkKind::Compute && selection.has_region(class.region)
                };
                effects
                    .balanced_classes
                    .extend(rule.balances().then(|| classes.iter().map(scaled).collect()));
                effects.scales |= scales;
                effects.varies |= steps || scales && ranks || rule.balances();
            }
        }
        effects.most = most.min(MAX_KERNEL_FACTOR) as i64 + i64::from(most > 1.);
        if !effects.varies {
            effects.add_profile(rules, effects.rules.clone(), classes);
        }
        effects
    }

    /// Whether all work has its recorded length, and the noise of its rank.
    pub fn is_plain(&self) -> bool {
        self.rules.is_empty()
    }

    /// Where the effects for a rank in a phase begin.
    pub fn profile(
        &mut self,
        rules: &Rules,
        rank: RankId,
        phase: Phase,
        classes: &[Class],
    ) -> usize {
        if !self.varies {
            return 0;
        }
        let holds = |&index: &usize| {
            let selection = &rules.rules[index].selection;
            selection.has_rank(rank) && selection.has_any_phase(phase, phase)
        };
        self.holding.clear();
        self.holding.extend(self.rules.iter().copied().filter(holds));
        let known = self.profiles.iter().position(|profile| profile.0.iter().eq(&self.holding));
        let profile =
            known.unwrap_or_else(|| self.add_profile(rules, self.holding.clone(), classes));
        let mut before = self.profiles[profile].1;
        let balances = self.rules.iter().filter(|&&index| rules.rules[index].balances());
        for (classes, index) in balances.enumerate().filter(|own| self.holding.contains(own.1)) {
            let factor = rules.rules[*index].balance.factor(rank, phase);
            self.balanced.push(Balanced { before, classes, factor });
            before = BALANCED + self.balanced.len() - 1;
        }
        before
    }

    #[inline(always)]
    pub fn of(&self, profile: usize, class: u32) -> Effect {
        match profile.checked_sub(BALANCED) {
            None => self.table[profile + class as usize],
            Some(place) => self.of_balanced(place, class),
        }
    }

    #[inline(never)]
    fn of_balanced(&self, place: usize, class: u32) -> Effect {
        let Balanced { before, classes, factor } = self.balanced[place];
        let mut effect = self.of(before, class);
        if self.balanced_classes[classes][class as usize] {
            effect.factor *= factor;
            effect.work = narrow(effect.factor);
        }
        effect
    }

    fn add_profile(&mut self, rules: &Rules, holding: Vec<usize>, classes: &[Class]) -> usize {
        let sources = self.rules.iter().take_while(|&&index| index < rules.patterns.len());
        let everywhere = sources.fold(u32::MAX, |bits, index| bits & !(1 << index));
        let first = self.table.len();
        self.table.extend(classes.iter().map(|class| effect(rules, &holding, *class, everywhere)));
        self.profiles.push((holding, first));
        self.profiles.len() - 1
    }
}

pub(crate) fn effect(rules: &Rules, holding: &[usize], class: Class, mut noise: u32) -> Effect {
    let (mut work, mut edge) = (1., [1.; 2]);
    for &index in holding {
        let rule = &rules.rules[index];
        match rule.change {
            _ if !rule.selection.has_region(class.region) => {}
            Change::Jitter { .. } => noise |= 1 << index,
            Change::SlowCompute { factor } if class.kind == WorkKind::Compute => work *= factor,
            // A file call's second kind of edge has the time of its requests, and no collective's.
            Change::SlowIo { factor } if class.kind == WorkKind::File => {
                (work, edge[1]) = (work * factor, edge[1] * factor)
            }
            Change::SlowComm { factor, kind } => {
                let slows = |own| kind.is_none_or(|kind| kind == own);
                let mut slows = [CommKind::PointToPoint, CommKind::Collective].map(slows);
                // Such edges have the time of a file, or of a GPU's kernels.
                slows[1] &= !matches!(class.kind, WorkKind::File | WorkKind::LocalCall);
                let slows_work = match class.kind {
                    _ if kind == Some(CommKind::Residual) => Kinds::CALLS_BUT_FILES.has(class.kind),
                    WorkKind::PointToPoint | WorkKind::Poll => slows[0],
                    WorkKind::Collective => slows[1],
                    WorkKind::OtherCall => kind.is_none(),
                    _ => false,
                };
                for (own, slows) in edge.iter_mut().zip(slows).chain([(&mut work, slows_work)]) {
                    *own *= if slows { factor } else { 1. };
                }
            }
            _ => {}
        }
    }
    Effect { work: narrow(work), factor: work, edge: edge.map(narrow), noise }
}

fn narrow(factor: f64) -> i64 {
    (factor * ONE as f64) as i64
}

pub(crate) fn fixed(factor: f64) -> i128 {
    (factor * ONE as f64) as i128
}
