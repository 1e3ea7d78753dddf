//! Least squares over differences of clocks, in which a bound costs something only while it is broken.
//!
//! The cost is convex and piecewise quadratic, so Newton's method finds its one minimum. Each step is
//! solved by conjugate gradients, which need no matrix. All sums are taken in a fixed order, with the
//! four basic operations alone, so every machine gets the same bits.

const NEWTON_STEPS: usize = 40;
/// About what a step costs for each term, apart from its gradients.
const LOOKS_PER_STEP: usize = 16;
const GRADIENT_STEPS: usize = 400;
/// A step is good enough once its squared residual has fallen to this share.
const GRADIENT_TOLERANCE: f64 = 1e-8;
/// The minimum is reached once a step changes no term by this much.
const SETTLED_NS: f64 = 0.1;
/// The share of its own stiffness that holds each unknown, in directions in which nothing else does.
const DAMPING: f64 = 1e-9;

/// Costs `weight` times the square of `excess_ns`.
#[derive(Clone, Copy)]
pub(super) struct Term {
    /// Each is the first of two unknowns in a row, which correct a clock at two moments.
    pub from: u32,
    pub to: u32,
    /// How far it is from the first moment to the second.
    pub fraction: f64,
    /// It grows with the correction of `to`, and shrinks with that of `from`.
    pub excess_ns: f64,
    pub weight: f64,
    /// Whether an excess above zero is free.
    pub is_bound: bool,
}

impl Term {
    fn change_ns(&self, corrections: &[f64]) -> f64 {
        let (from, to) = (self.from as usize, self.to as usize);
        (corrections[to] - corrections[from]) * (1.0 - self.fraction)
            + (corrections[to + 1] - corrections[from + 1]) * self.fraction
    }

    /// Half the slope of its cost, after a change.
    fn force(&self, change_ns: f64) -> f64 {
        let excess_ns = self.excess_ns + change_ns;
        if self.is_bound && excess_ns > 0.0 { 0.0 } else { self.weight * excess_ns }
    }

    /// Shares out an amount for each of the two clocks among its unknowns.
    fn spread(&self, [from, to]: [f64; 2], sums: &mut [f64]) {
        for (unknown, amount) in [(self.from as usize, from), (self.to as usize, to)] {
            sums[unknown] += amount * (1.0 - self.fraction);
            sums[unknown + 1] += amount * self.fraction;
        }
    }
}

/// The corrections of least cost, in ns. Those that are `fixed` are zero.
///
/// Each look at a term takes one from `budget`. Once that is spent, it gives what it has reached.
pub(super) fn minimise(mut terms: Vec<Term>, fixed: &[bool], budget: &mut usize) -> Vec<f64> {
    let mut corrections = vec![0.0; fixed.len()];
    for _ in 0..NEWTON_STEPS {
        let active = terms.iter().filter(|term| !term.is_bound || term.excess_ns <= SETTLED_NS);
        let step = newton_step(&Vec::from_iter(active.copied()), fixed, budget);
        *budget = budget.saturating_sub(LOOKS_PER_STEP * terms.len());
        let changes_ns = Vec::from_iter(terms.iter().map(|term| term.change_ns(&step)));
        let length = best_length(&terms, &changes_ns);
        add(&mut corrections, length, &step);
        terms.iter_mut().zip(&changes_ns).for_each(|(term, ns)| term.excess_ns += length * ns);
        if changes_ns.iter().all(|change_ns| (length * change_ns).abs() < SETTLED_NS) {
            break;
        }
    }
    corrections
}

/// The corrections of least cost if all of `terms` stayed in force.
fn newton_step(terms: &[Term], fixed: &[bool], budget: &mut usize) -> Vec<f64> {
    let [mut step, mut residual, mut stiffness] = [(); 3].map(|()| vec![0.0; fixed.len()]);
    for term in terms {
        term.spread([term.force(0.0), -term.force(0.0)], &mut residual);
        term.spread([term.weight; 2], &mut stiffness);
    }
    let inverse =
        |(&own, &is_fixed): (&f64, &bool)| if is_fixed || own == 0.0 { 0.0 } else { 1.0 / own };
    let compliance = Vec::from_iter(stiffness.iter().zip(fixed).map(inverse));
    let precondition =
        |residual: &[f64]| Vec::from_iter(residual.iter().zip(&compliance).map(|(a, b)| a * b));
    let mut direction = precondition(&residual);
    let mut size = dot(&residual, &direction);
    let small = size * GRADIENT_TOLERANCE;
    for _ in 0..GRADIENT_STEPS {
        let damping = direction.iter().zip(&stiffness).map(|(own, by)| own * by * DAMPING);
        let mut forces = Vec::from_iter(damping);
        for term in terms {
            let force = term.weight * term.change_ns(&direction);
            term.spread([-force, force], &mut forces);
        }
        *budget = budget.saturating_sub(terms.len() + fixed.len());
        let curvature = dot(&direction, &forces);
        if size <= small || curvature <= 0.0 || *budget == 0 {
            break;
        }
        add(&mut step, size / curvature, &direction);
        add(&mut residual, -size / curvature, &forces);
        let mut next = precondition(&residual);
        let next_size = dot(&residual, &next);
        add(&mut next, next_size / size, &direction);
        (direction, size) = (next, next_size);
    }
    step
}

/// The share of a step after which the cost would rise again.
fn best_length(terms: &[Term], changes_ns: &[f64]) -> f64 {
    let has_force = |&(term, &ns): &(&Term, &f64)| term.force(0.0) != 0.0 || term.force(ns) != 0.0;
    let moved = Vec::from_iter(terms.iter().zip(changes_ns).filter(has_force));
    let rises = |length: f64| {
        moved.iter().map(|&(term, ns)| term.force(length * ns) * ns).sum::<f64>() > 0.0
    };
    let (mut short, mut long) = (0.0, 1.0);
    for _ in 0..40 {
        let middle = f64::midpoint(short, long);
        (short, long) = if rises(middle) { (short, middle) } else { (middle, long) };
    }
    long
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn add(sum: &mut [f64], factor: f64, other: &[f64]) {
    sum.iter_mut().zip(other).for_each(|(a, b)| *a += factor * b);
}
