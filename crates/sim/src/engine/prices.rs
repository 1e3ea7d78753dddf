//! What a variant makes of the times in one tile's program.

use ripplecast_tile::program::{Class, Instruction, LANES, Mask, lanes_of};
use ripplecast_tile::{Phase, Wiring, WorkKind};

use super::extras::ExtraTables;
use super::memory::Bundle;
use super::slots::Origins;
use super::tile_run::Setting;
use crate::effects::{Effect, Effects, HALF, ONE};
use crate::model::Rules;
use crate::priced::{LEFT_OUT, link_price};
use crate::scenario::refuse;
use crate::vector::{Narrow, Vector, Word};
use crate::{Costs, SimError};

#[derive(Debug)]
pub(super) struct Prices {
    /// For each link, its dearest cost before any slow-down.
    pub link_ns: Vec<i64>,
    pub extras: Option<Box<ExtraTables>>,
    pub effects: Effects,
    /// Whether the times have yet to be scaled.
    pub scales: bool,
    /// Whether a negative `link_ns` means that its edges are left out.
    pub leaves_edges_out: bool,
    /// How many of the classes are compute.
    pub computes: u32,
}

impl Prices {
    /// Takes the program's cost of each link. If it `is_priced`, its times are those of the variant
    /// already, and otherwise they are as recorded.
    pub fn new(
        setting: Setting<'_>,
        wiring: &Wiring,
        mut link_ns: Vec<i64>,
        is_priced: bool,
    ) -> Result<Self, SimError> {
        let Setting { model, rules, shard, .. } = setting;
        let (changed, recorded) = (&rules.network, &model.plan().network);
        let (node_links, mut extras) = (rules.node_links.as_ref(), Vec::new());
        if is_priced || rules.changes_network(model.plan()) {
            for (link, ns) in wiring.links.decode()?.iter().zip(&mut link_ns) {
                extras.extend(node_links.map(|links| links.extras(model.plan(), rules, link)));
                let mut networks =
                    node_links.iter().map(|links| links.change.network()).chain([changed]);
                if networks.any(|own| own != recorded && own.is_past_limit(recorded, link)) {
                    refuse(
                        "one transfer would take over the limit of 19 hours; use a faster network",
                    )?;
                }
                *ns = match link_price(model, rules, link) {
                    Some(_) if is_priced => *ns,
                    Some(more_ns) => ns.saturating_add(more_ns),
                    None => LEFT_OUT,
                };
            }
        }
        // A table of one vector is the fastest to look up.
        link_ns.resize(link_ns.len() + 2 * LANES, 0);
        let extras = node_links.map(|links| {
            Box::new(ExtraTables::append(links, Origins::of(model.plan()), &extras, &mut link_ns))
        });
        let effects = Effects::new(rules, shard, &wiring.classes);
        Ok(Self {
            link_ns,
            extras,
            scales: effects.scales && !is_priced,
            effects,
            leaves_edges_out: is_priced && model.costs() == Costs::Model,
            computes: wiring.classes.partition_point(|class| class.kind == WorkKind::Compute)
                as u32,
        })
    }

    #[inline(always)]
    pub fn changes_edges(&self) -> bool {
        self.scales || self.leaves_edges_out || self.extras.is_some()
    }

    /// The most that the variant can make of a length in the program.
    pub fn most_ns(&self, ns: i64) -> i64 {
        ns.saturating_abs().saturating_mul(if self.scales { self.effects.most } else { 1 })
    }

    /// For some lanes that have just entered a phase.
    pub fn choose_profiles<W: Word>(
        &mut self,
        (rules, classes, naming): (&Rules, &[Class], Origins),
        bundle: &mut Bundle<W>,
        mask: Mask,
    ) {
        for lane in lanes_of(mask) {
            let (rank, phase) =
                (naming.split(bundle.origin.get(lane)).0, Phase(bundle.phase.0[lane] as u32));
            bundle.profile.0[lane] = self.effects.profile(rules, rank, phase, classes) as i32;
        }
    }

    #[inline(always)]
    pub fn scaled<V: Vector>(
        &self,
        bundle: &mut Bundle<V::Word>,
        work: Instruction,
        mut ns: V,
    ) -> V {
        let mut left = work.mask;
        while left != 0 {
            let (same, effect) = self.effect::<V::Narrow, _>(bundle, work.operand, left);
            if effect.work != ONE {
                // A length of zero leaves both as they are.
                let own_ns = if same == work.mask { ns } else { ns.only(same) };
                let fraction = V::Narrow::load(&bundle.fraction, same);
                let (scaled_ns, rest) = own_ns.mul_fixed(effect.work, fraction);
                rest.store_all(&mut bundle.fraction, same);
                ns = ns - own_ns + scaled_ns;
            }
            left &= !same;
        }
        ns
    }

    /// The cost of an edge of a wait of some class.
    #[inline(always)]
    pub fn scaled_edge<V: Vector>(
        &self,
        bundle: &Bundle<V::Word>,
        (class, edge): (u32, Instruction),
        mut ns: V,
    ) -> V {
        let mut left = edge.mask;
        while left != 0 {
            let (same, effect) = self.effect::<V::Narrow, _>(bundle, class, left);
            let factor = effect.edge[edge.operand as usize % 2];
            if factor != ONE {
                let (scaled_ns, _) = ns.mul_fixed(factor, V::Narrow::splat(HALF));
                ns = if same == edge.mask { scaled_ns } else { ns.with(scaled_ns, same) };
            }
            left &= !same;
        }
        ns
    }

    /// Those of some lanes in which the first source of noise interrupts a class.
    #[inline(always)]
    pub fn noisy<N: Narrow, W>(&self, bundle: &Bundle<W>, class: u32, mut left: Mask) -> Mask {
        let mut noisy = 0;
        while left != 0 {
            let (same, effect) = self.effect::<N, _>(bundle, class, left);
            (noisy, left) = (noisy | if effect.noise & 1 == 1 { same } else { 0 }, left & !same);
        }
        noisy
    }

    /// The effect on a class for the first of some lanes, after all of them that share it.
    #[inline(always)]
    pub fn effect<N: Narrow, W>(
        &self,
        bundle: &Bundle<W>,
        class: u32,
        mask: Mask,
    ) -> (Mask, Effect) {
        if !self.effects.varies {
            return (mask, self.effects.of(0, class));
        }
        let first = bundle.profile.get(mask.trailing_zeros() as usize);
        let same = N::load(&bundle.profile, mask).equal(N::splat(first), mask);
        (same, self.effects.of(first as usize, class))
    }
}
