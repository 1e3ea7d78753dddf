//! Adds the extras of [some nodes' links](crate::node_links) to the edges of a wait, in lanes.

use ripplecast_tile::edges::Sources;
use ripplecast_tile::packed::Short;
use ripplecast_tile::program::{Code, Instruction, Mask, lanes_of};

use super::causes::{at_sources, entries};
use super::memory::Bundle;
use super::prices::Prices;
use super::slots::Origins;
use super::tape::Tape;
use crate::node_links::{Extras, NodeLinks};
use crate::vector::Vector;

/// Four more tables, each as long, follow that of the links' costs.
#[derive(Debug)]
pub(super) struct ExtraTables {
    links: NodeLinks,
    naming: Origins,
    length: usize,
}

const ALWAYS: usize = 1;
const BESIDE_LARGE: usize = 2;
const OWN: usize = 3;
const IS_LARGE: usize = 4;

/// The lanes of a wait that are on the nodes, and those with a large message of theirs.
pub(super) struct WaitExtras<'a, W> {
    prices: &'a Prices,
    tables: &'a ExtraTables,
    link_ns: &'a [W],
    origins: &'a [W],
    on_nodes: Mask,
    has_large: Mask,
}

impl ExtraTables {
    pub fn append(
        links: &NodeLinks,
        naming: Origins,
        all: &[Extras],
        link_ns: &mut Vec<i64>,
    ) -> Self {
        let length = link_ns.len();
        link_ns.resize((IS_LARGE + 1) * length, 0);
        for (link, extras) in all.iter().enumerate() {
            link_ns[ALWAYS * length + link] = extras.always_ns;
            link_ns[BESIDE_LARGE * length + link] = extras.beside_large_ns;
            link_ns[OWN * length + link] = extras.own_ns;
            link_ns[IS_LARGE * length + link] = extras.is_large.into();
        }
        Self { links: links.clone(), naming, length }
    }

    /// No edge of a link has less.
    pub fn least_ns(&self, link_ns: &[i64], link: usize) -> i64 {
        link_ns[OWN * self.length + link].min(0)
    }

    #[inline(always)]
    fn on_nodes<V: Vector>(&self, origins: V, mask: Mask) -> Mask {
        let bound = |rank: u32| V::splat(i64::from(rank) << self.naming.region_bits);
        let (first, end) = (bound(*self.links.ranks.start()), bound(self.links.ranks.end() + 1));
        let near = origins.less(end, mask) & !origins.less(first, mask);
        let has = |&lane: &usize| self.links.has(self.naming.split(origins.get(lane)).0);
        lanes_of(near).filter(has).fold(0, |all, lane| all | 1 << lane)
    }
}

impl<'a, W> WaitExtras<'a, W> {
    /// The tape stands at the wait's edges.
    #[inline(always)]
    pub fn of<V: Vector<Word = W>, const PART: bool>(
        mut tape: Tape<'_, PART>,
        ([_, link_ns, origins], prices): ([&'a [W]; 3], &'a Prices),
        (bundle, mask): (&Bundle<W>, Mask),
    ) -> Option<Self> {
        let tables = prices.extras.as_ref()?;
        let on_nodes = tables.on_nodes(V::load(&bundle.origin, mask), mask);
        let mut wait = Self { prices, tables, link_ns, origins, on_nodes, has_large: 0 };
        while tape.code() == Code::Edge {
            let mask = tape.take().mask;
            let (sources, links) = tape.edges(mask);
            tape.even_times::<V>(mask);
            let large = V::splat(0).less(wait.entries(IS_LARGE, links, mask), mask);
            if large != 0 {
                wait.has_large |=
                    large & tables.on_nodes::<V>(at_sources(origins, sources, mask), mask);
            }
        }
        Some(wait)
    }

    #[inline(always)]
    fn entries<V: Vector<Word = W>>(&self, table: usize, links: Short<'_>, mask: Mask) -> V {
        entries(&self.link_ns[table * self.tables.length..], links, mask)
    }

    #[inline(always)]
    pub fn add<V: Vector<Word = W>>(
        &self,
        cost_ns: V,
        (sources, links): (Sources<'_>, Short<'_>),
        (bundle, wait, edge): (&Bundle<W>, Instruction, Instruction),
    ) -> V {
        let (mask, zero) = (edge.mask, V::splat(0));
        let origins = at_sources::<V>(self.origins, sources, mask);
        let own = self.on_nodes | self.tables.on_nodes(origins, mask);
        let mut extra_ns: V = self.entries(ALWAYS, links, mask);
        for (table, lanes) in [(BESIDE_LARGE, self.has_large & mask), (OWN, own & mask)] {
            if lanes != 0 {
                extra_ns = extra_ns.with(self.entries(table, links, mask), lanes);
            }
        }
        if self.prices.effects.scales {
            let (more_ns, less_ns) = (extra_ns.max(zero), (zero - extra_ns).max(zero));
            extra_ns = self.prices.scaled_edge(bundle, (wait.operand, edge), more_ns)
                - self.prices.scaled_edge(bundle, (wait.operand, edge), less_ns);
        }
        (cost_ns + extra_ns).max(zero)
    }
}
