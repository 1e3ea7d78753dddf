//! Each rank's sums in each column. They stay packed until a question wants them, since most want few.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use ripplecast_tile::GraphPlan;
use ripplecast_tile::program::LANES;
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::column::{Amount, Column, TimeKind};
use super::delays::Sums;
use super::entries::InSteps;
use super::layout::bundles;
use super::packing::numbers;
use super::references::SeriesKey;
use super::sketch::scale;
use super::totals::{BundleTotals, Totals};

type SumsByRank = BTreeMap<(RankId, Column), Sums>;
type Lines = (Vec<(Column, Amount)>, Vec<InSteps>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RankSums {
    /// By rank: its bundle times the number of lanes, plus its lane.
    #[serde(with = "numbers")]
    places: Arc<[u32]>,
    /// Of all cells of the ranks that have steps, and of their delays and lulls.
    totals: Totals,
    apart: Arc<SumsByRank>,
    unstepped: Arc<SumsByRank>,
    #[serde(skip)]
    scaling: Arc<Scaling>,
    #[serde(skip)]
    unpacked: Unpacked,
}

/// What a [sketch](super::sketch) makes of the recording's sums.
#[derive(Clone, Debug, Default, PartialEq)]
struct Scaling {
    rank_peers: Arc<[u32]>,
    factors: BTreeMap<SeriesKey, f64>,
    /// The sums of these ranks in these columns are the what-if's own.
    ranks: BTreeSet<RankId>,
    columns: Vec<Column>,
}

impl Scaling {
    fn apply(&self, (rank, column): (RankId, Column), mut sums: Sums) -> Sums {
        let peers = self.rank_peers.get(rank.index());
        if let Some(&factor) = peers.and_then(|&peers| self.factors.get(&(peers, column)))
            && !(self.ranks.contains(&rank) && self.columns.contains(&column))
        {
            let Sums { all, outside, spent, reference, expected_ns, squares, .. } = &mut sums;
            scale([&mut all.ns, &mut outside.ns, &mut spent.ns, &mut reference.ns], factor);
            scale([expected_ns], factor);
            *squares = (*squares as f64 * factor * factor) as u128;
        }
        sums
    }
}

/// By bundle and lane: the ranks, and their lines.
type ByBundle = (Vec<[Option<RankId>; LANES]>, Vec<OnceLock<Vec<Lines>>>);

#[derive(Clone, Default)]
struct Unpacked(Arc<OnceLock<ByBundle>>);

impl PartialEq for Unpacked {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl std::fmt::Debug for Unpacked {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.write_str("..")
    }
}

impl RankSums {
    pub fn new(plan: &GraphPlan, totals: Totals, [apart, unstepped]: [SumsByRank; 2]) -> Self {
        let mut places = vec![0; plan.ranks() as usize];
        for (first, ranks) in (0..).step_by(LANES).zip(bundles(plan)) {
            (first..).zip(ranks).for_each(|(place, rank)| places[rank.index()] = place);
        }
        let apart = apart.into_iter().filter(|(_, sums)| sums.cells > 0);
        let apart = apart.map(|(key, it)| (key, Sums { over_level_ns: 0, over_peers_ns: 0, ..it }));
        let (apart, unstepped) = (Arc::new(apart.collect()), Arc::new(unstepped));
        Self { places: places.into(), totals, apart, unstepped, ..Self::default() }
    }

    /// With other totals in some columns, none of whose cells lie apart.
    pub fn with(&self, totals: Option<Totals>) -> Self {
        let (places, apart, unstepped) =
            (self.places.clone(), self.apart.clone(), self.unstepped.clone());
        let totals =
            totals.map_or_else(|| self.totals.clone(), |own| own.with(&self.totals, |_| true));
        Self { places, totals, apart, unstepped, ..Self::default() }
    }

    pub fn scaled(&self, rank_peers: Arc<[u32]>, factors: BTreeMap<SeriesKey, f64>) -> Self {
        let scaling = Arc::new(Scaling { rank_peers, factors, ..Scaling::default() });
        Self { scaling, unpacked: Unpacked::default(), ..self.clone() }
    }

    /// With totals in which some ranks have other sums in some columns, and with their cells that lie apart.
    pub fn replaced(
        &self,
        ranks: BTreeSet<RankId>,
        (totals, mut apart): (Totals, SumsByRank),
        columns: Vec<Column>,
    ) -> Self {
        apart.retain(|_, sums| sums.cells > 0);
        apart.extend(self.apart.iter().filter(|(key, _)| !ranks.contains(&key.0)));
        let scaling = Arc::new(Scaling { ranks, columns, ..Scaling::clone(&self.scaling) });
        let (apart, unpacked) = (Arc::new(apart), Unpacked::default());
        Self { totals, apart, scaling, unpacked, ..self.clone() }
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    fn place(&self, rank: RankId) -> (usize, usize) {
        let place = self.places[rank.index()] as usize;
        (place / LANES, place % LANES)
    }

    /// By column. It takes the totals of the rank's bundle.
    pub fn among(
        &self,
        rank: RankId,
        totals: &BundleTotals,
    ) -> impl Iterator<Item = (Column, Sums)> {
        let first = Column { region: Default::default(), kind: TimeKind::Compute };
        let own = move |all: &'_ Arc<SumsByRank>| {
            let later = all.range((rank, first)..).take_while(|(key, _)| key.0 == rank);
            Vec::from_iter(later.map(|(key, sums)| (key.1, *sums))).into_iter()
        };
        let mut apart = own(&self.apart).peekable();
        let stepped = totals.of_lane(self.place(rank).1).map(move |(column, sums)| {
            (column, apart.next_if(|own| own.0 == column).map_or(sums, |own| sums.without(&own.1)))
        });
        let scaled = move |(column, sums)| (column, self.scaling.apply((rank, column), sums));
        stepped.map(scaled).chain(own(&self.unstepped))
    }

    pub fn of(&self, rank: RankId) -> Vec<(Column, Sums)> {
        self.among(rank, &self.totals.of_bundle(self.place(rank).0)).collect()
    }

    pub fn lines(&self, rank: RankId) -> &Lines {
        let (ranks, all) = self.unpacked.0.get_or_init(|| {
            let count = self.places.iter().max().map_or(0, |&last| last as usize / LANES + 1);
            let mut ranks = vec![[None; LANES]; count];
            for rank in (0..self.places.len() as u32).map(RankId) {
                let (bundle, lane) = self.place(rank);
                ranks[bundle][lane] = Some(rank);
            }
            (ranks, vec![OnceLock::new(); count])
        });
        let (bundle, lane) = self.place(rank);
        &all[bundle].get_or_init(|| {
            let totals = self.totals.of_bundle(bundle);
            let lines = |&rank: &RankId| {
                let each = self.among(rank, &totals);
                each.map(|(column, sums)| ((column, sums.all), sums.in_steps())).unzip()
            };
            ranks[bundle].iter().flatten().map(lines).collect()
        })[lane]
    }

    /// About what it takes in memory now.
    pub fn bytes(&self) -> usize {
        let bundles = self.unpacked.0.get().into_iter().flat_map(|it| &it.1);
        let lines = bundles.filter_map(OnceLock::get).flatten().map(|lines| lines.0.capacity());
        lines.sum::<usize>() * size_of::<((Column, Amount), InSteps)>()
            + (self.apart.len() + self.unstepped.len()) * size_of::<Sums>()
            + self.totals.bytes()
            + size_of_val(&*self.places)
    }
}
