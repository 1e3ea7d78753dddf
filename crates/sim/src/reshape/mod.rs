//! The graph of a changed program or placement: `--overlap`, `--drop`, `--merge`, `--place` and `--network switch=`.
//!
//! It has the recorded graph's shards and windows, and is stored nowhere. A [`Reshaped`] makes any of its tiles
//! from the recorded ones as they are read, so the engine and all questions take it for an ordinary graph.
//! Each end of a range is a graph of its own.
//!
//! Editing a [window] looks only at structure, and gives a [remap](ripplecast_tile::remap) of its times. So the
//! windows of a loop are edited once. What depends on the whole trace comes from a [`Survey`].

mod counts;
mod drop;
mod editor;
mod entry;
mod handshake;
mod hold;
mod lines;
mod links;
mod merge;
mod notes;
mod overlap;
mod placement;
mod polls;
mod prices;
mod progress;
mod read;
mod requests;
mod route_fit;
mod route_prices;
mod routes;
mod search;
mod state;
mod steps;
mod survey;
mod timed;
mod trial;
mod window;
mod workshop;
mod write;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_memo::Memo;
use ripplecast_tile::remap::{Remap, write_shape};
use ripplecast_tile::{Decoder, End, GraphPlan, Part, Phase, Reshaping, ShardId, WindowId};
use ripplecast_trace::Crossing;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::editor::Editor;
use self::links::{Links, Switch};
use self::routes::Routes;
use self::state::hash;
use self::steps::Stepper;
use self::survey::Counted;
pub use self::survey::{Ask, Survey, Told};
use self::timed::Timed;
use self::window::{Step, Tiles};
pub use self::workshop::{Handling, Workshop};
use crate::link_change::LinkChange;
use crate::scenario::changes::Changes;
use crate::scenario::reshaping::{Edits, SwitchChange};
use crate::{Read, ReadTiles, Scenario, ScenarioError, SimError, Variants};

/// How many windows' shapes a [`Cache`] keeps.
const SHAPES: usize = 1 << 16;
/// And how many runs of ranks with equal counts, in all.
const COUNTED_RUNS: usize = 1 << 18;
/// A reader goes to and fro between a window and its two neighbours.
const EDITS_IN_USE: u64 = 3;
/// One that makes many passes keeps the edits of all kinds of window, unless they take more than so many of the largest.
const MOST_EDITS_KEPT: u64 = 8;

/// Names one changed graph of a trace.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reshape {
    /// The clauses that make it, as JSON.
    clauses: String,
    end: Option<End>,
}

impl Reshape {
    /// That of one variant's likeliest replay, if it changes the graph.
    pub fn of(variant: &Scenario) -> Option<Self> {
        let own = Some(variant.reshaping()).filter(|own| *own != Scenario::default())?;
        Some(Self { clauses: serde_json::to_string(&own).expect("it is plain data"), end: None })
    }

    /// Those of all a scenario's sweep values, each once.
    pub fn all_of(scenario: &Scenario) -> Result<Vec<Self>, ScenarioError> {
        let mut all = Vec::new();
        for value in scenario.each_value()? {
            all.extend(Self::of(&value?).filter(|own| !all.contains(own)));
        }
        Ok(all)
    }

    #[must_use]
    pub fn at(&self, end: Option<End>) -> Self {
        Self { end, ..self.clone() }
    }

    pub fn end(&self) -> Option<End> {
        self.end
    }
}

/// The plans that a run's passes replay.
#[derive(Clone, Debug)]
pub struct Plans {
    pub recorded: Arc<GraphPlan>,
    pub reshaped: Vec<(Reshape, Arc<GraphPlan>)>,
}

impl From<&Arc<GraphPlan>> for Plans {
    fn from(recorded: &Arc<GraphPlan>) -> Self {
        Self { recorded: recorded.clone(), reshaped: Vec::new() }
    }
}

impl Plans {
    /// An end that has no graph of its own has the likeliest.
    pub(crate) fn of(&self, variant: &Scenario, end: Option<End>) -> &Arc<GraphPlan> {
        let find = |wanted: &Reshape| self.reshaped.iter().find(|own| own.0 == *wanted);
        let Some(own) = Reshape::of(variant) else { return &self.recorded };
        let found = find(&own.at(end)).or_else(|| find(&own));
        let plan = found.map_or(&self.recorded, |own| &own.1);
        assert!(
            plan.reshaping.is_some(),
            "a changed program is never replayed on the recorded graph"
        );
        plan
    }
}

/// What one process keeps of all changed graphs.
pub struct Cache {
    shapes: Memo<(u64, u32, Option<End>), u64>,
    steps: Memo<u64, Arc<Step>>,
    counts: Memo<u64, Arc<Counted>>,
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        Self { shapes: Memo::new(SHAPES), steps: Memo::new(bytes), counts: Memo::new(COUNTED_RUNS) }
    }

    /// From now on it keeps so many bytes of edits. The latest stays however large it is.
    pub fn set_limit(&self, bytes: usize) {
        self.steps.set_limit(bytes);
    }

    /// Drops all edits but the latest that fit into so many bytes.
    pub fn shrink_to(&self, bytes: usize) {
        self.steps.shrink_to(bytes);
    }
}

/// A recorded graph, as those who change it know it.
#[derive(Clone)]
pub struct Recording {
    pub plan: Arc<GraphPlan>,
    /// Tells its tiles from those of all other graphs in the cache.
    pub key: u64,
    pub topology: Option<Arc<str>>,
    pub cache: Arc<Cache>,
    pub workshop: Arc<dyn Workshop>,
}

/// Makes one changed graph, once that has been surveyed.
#[derive(Clone)]
pub struct Reshaper {
    recorded: Arc<GraphPlan>,
    edits: Edits,
    end: Option<End>,
    /// At an end, the likeliest graph's.
    likeliest: Option<Arc<Survey>>,
    topology: Option<Arc<str>>,
    cache: Arc<Cache>,
    workshop: Arc<dyn Workshop>,
    graph_key: u64,
    key: u64,
    /// The same at each end of the range.
    edits_key: u64,
}

impl Reshaper {
    /// To survey an end, it takes the `likeliest` graph.
    pub fn new(
        recording: Recording,
        reshape: &Reshape,
        likeliest: Option<&Reshaped>,
    ) -> Result<Self, SimError> {
        let scenario = serde_json::from_str(&reshape.clauses)
            .map_err(|_| SimError::Inconsistent("a task's scenario is damaged"))?;
        let (edits, likeliest) =
            (Changes::read(&scenario)?.edits, likeliest.map(|it| it.survey.clone()));
        let Recording { plan: recorded, key: graph_key, topology, cache, workshop } = recording;
        let end = reshape.end;
        let [key, edits_key] =
            [end, None].map(|end| hash(&(graph_key, reshape.at(end), &topology)));
        Ok(Self {
            recorded,
            edits,
            end,
            likeliest,
            topology,
            cache,
            workshop,
            graph_key,
            key,
            edits_key,
        })
    }

    /// The end of the range whose recorded tiles it edits.
    fn tiles_end(&self, known: &Survey) -> Option<End> {
        self.end.filter(|_| !known.only_sure_edges())
    }

    /// Tells it from every other changed graph.
    pub fn key(&self) -> u64 {
        self.key
    }

    /// The plan with the ranks on their new nodes, and the edits applied to that.
    fn editor(&self, known: &Survey) -> Result<(GraphPlan, Editor), ScenarioError> {
        let Edits { place, switches, .. } = &self.edits;
        let placed = placement::placed(place.as_ref(), &self.recorded, known.best.as_deref())?;
        // A change of links has the same edges at each end.
        let end = self.end.filter(|_| !self.edits.calls.is_empty());
        let mut editor =
            Editor::new(&self.edits, &placed, (end, known.only_sure_edges()), &known.counting)?;
        if place.is_some() || !switches.is_empty() {
            let has_switches = !switches.is_empty();
            let routes_of = |plan| Routes::new(&self.edits, plan, self.topology.as_deref());
            let routes = match place {
                // New nodes are in no topology.
                _ if has_switches => [routes_of(&self.recorded).ok(), Some(routes_of(&placed)?)],
                Some(own) if own.has_topology => {
                    [&*self.recorded, &placed].map(|it| routes_of(it).ok())
                }
                _ => [None, None],
            };
            let crossings = routes[1].iter().flat_map(|it| &it.crossings);
            let switch =
                |(SwitchChange { changes, .. }, crossing): (&SwitchChange, &Crossing)| Switch {
                    changes: changes.clone(),
                    has_twin: crossing.has_twin,
                    ends: End::ALL.map(|end| LinkChange::new(&placed, changes.clone(), Some(end))),
                };
            editor.prices.links = Some(Links {
                is_placed: place.is_some(),
                traffic: known.traffic,
                rank_node: placed.rank_node.clone(),
                switches: switches.iter().zip(crossings).map(switch).collect(),
                routes,
                route_costs: known.route_costs.clone(),
                comms: known.comms.clone(),
            });
        }
        Ok((placed, editor))
    }

    /// The phase from which a window's are counted.
    fn base(&self, window: u32) -> u32 {
        let phases = self.recorded.windows.get(window as usize).and_then(|own| own.phases.first());
        phases.map_or(0, |own| own.start().0)
    }

    fn next_base_by(&self, window: u32) -> i32 {
        self.base(window + 1).wrapping_sub(self.base(window)) as i32
    }

    /// For each clause that selects by step, whether it has each of a window's phases.
    fn selected_phases(&self, editor: &Editor, window: u32) -> Vec<bool> {
        let phases = self.recorded.windows[window as usize].phases.iter();
        let phases = phases.flat_map(|own| own.start().0..=own.end().0).map(Phase);
        let selections = editor.calls.iter().map(|it| &it.selection).filter(|it| it.limits()[1]);
        selections.flat_map(|own| phases.clone().map(|it| own.has_any_phase(it, it))).collect()
    }

    /// Some recorded tiles, as an end of the range has them.
    fn tiles(
        &self,
        mut wanted: Read,
        end: Option<End>,
        read: ReadTiles<'_>,
    ) -> Result<Vec<Bytes>, SimError> {
        let Some(end) = end.filter(|&it| self.recorded.windows[wanted.window.index()].has_end(it))
        else {
            return read(&wanted);
        };
        wanted.part = Part::Ends;
        read(&wanted)?.iter().map(|tile| Ok(end.tile(tile)?)).collect()
    }

    fn whole_window(
        &self,
        window: u32,
        end: Option<End>,
        read: ReadTiles<'_>,
    ) -> Result<Vec<Bytes>, SimError> {
        let shards = 0..self.recorded.shards.len() as u32;
        self.tiles(Read { window: WindowId(window), shards, part: Part::Detail }, end, read)
    }

    fn shape(
        &self,
        (window, end): (u32, Option<End>),
        read: ReadTiles<'_>,
    ) -> Result<u64, SimError> {
        let end = end.filter(|&it| self.recorded.windows[window as usize].has_end(it));
        self.cache.shapes.get(&(self.graph_key, window, end), || {
            let (tiles, base) = (self.whole_window(window, end, read)?, Phase(self.base(window)));
            let of_tile = |decoder: &mut Decoder, (shard, tile): (usize, &Bytes)| {
                let mut bytes = Vec::new();
                write_shape(
                    (tile, &decoder.program(ShardId(shard as u32), tile)?),
                    base,
                    &mut bytes,
                )?;
                Ok(blake3::hash(&bytes))
            };
            let each =
                || tiles.par_iter().enumerate().map_init(Decoder::default, of_tile).collect();
            let hashes: Vec<_> = self.handle((Handling::Read, window), each)?;
            Ok((hash(&hashes), 1))
        })
    }

    pub fn finish(self, survey: Arc<Survey>) -> Result<Reshaped, SimError> {
        let (mut plan, editor) = self.editor(&survey)?;
        let has_end = |end: End| {
            survey.findings.has_ends[end as usize]
                || editor.prices.has_own_routes()
                || self.recorded.windows.iter().any(|it| it.has_end(end))
        };
        let possible_deadlock = survey.possible_deadlock.as_deref().map(notes::possible_deadlock);
        let notes = notes::of((&self.edits, &editor), [&self.recorded, &plan], &survey);
        let (has_ends, has_joins) =
            (End::ALL.map(has_end), survey.windows.iter().map(|it| it.1.has_joins).collect());
        plan.reshaping = Some(Reshaping { notes, has_ends, possible_deadlock, has_joins });
        for ((at, window), (_, outcome)) in (0..).zip(&mut plan.windows).zip(&survey.windows) {
            let phase = |counted| Phase(self.base(at).wrapping_add_signed(counted));
            window.phases =
                outcome.phases.iter().map(|&[first, last]| phase(first)..=phase(last)).collect();
            window.fixed &= outcome.cut == window.cut;
            (window.cut, window.events, window.carried) =
                (outcome.cut, outcome.events, outcome.carried);
            window.has_ends = [false; 2];
        }
        Ok(Reshaped { reshaper: self, editor, survey, plan: Arc::new(plan) })
    }
}

/// A changed graph.
pub struct Reshaped {
    reshaper: Reshaper,
    editor: Editor,
    survey: Arc<Survey>,
    plan: Arc<GraphPlan>,
}

impl std::fmt::Debug for Reshaped {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Reshaped").field("edits", &self.reshaper.edits).finish_non_exhaustive()
    }
}

impl Reshaped {
    pub fn plan(&self) -> &Arc<GraphPlan> {
        &self.plan
    }

    /// Whether that end of the range is another graph than this, the likeliest.
    pub fn has_end(&self, end: End) -> bool {
        self.plan.reshaping.as_ref().is_some_and(|own| own.has_ends[end as usize])
    }

    /// The edits that one reader has in use. If they were dropped, it would make them again for each shard.
    pub fn bytes_in_use(&self) -> u64 {
        self.edit_bytes() * EDITS_IN_USE.min(self.plan.windows.len() as u64)
    }

    /// The same for a reader that goes through all windows again and again. Without one of them, it would make each anew in each pass.
    pub fn bytes_for_passes(&self) -> u64 {
        let (survey, windows) = (&self.survey, &self.reshaper.recorded.windows);
        let starts = survey.shapes.iter().zip(survey.windows.iter().map(|it| it.0));
        let kinds = FxHashMap::from_iter(starts.zip(windows.iter().map(|it| it.weight())));
        let largest = kinds.values().copied().max().unwrap_or(0).max(1);
        // The last window's edit is like no other.
        let edits = kinds.values().sum::<u64>().div_ceil(largest) + 1;
        let edits = if edits <= MOST_EDITS_KEPT { edits.min(windows.len() as u64) } else { 0 };
        self.bytes_in_use().max(edits * self.edit_bytes())
    }

    /// What its largest edit takes while it is kept.
    pub fn edit_bytes(&self) -> u64 {
        self.survey.most_edit_bytes
    }

    /// One encoded tile for each shard. `read` gives the recorded graph's.
    pub fn read(&self, wanted: &Read, read: ReadTiles<'_>) -> Result<Vec<Bytes>, SimError> {
        let Self { reshaper, editor, survey, .. } = self;
        let (window, first) = (wanted.window.0, wanted.shards.start as usize);
        let step = Stepper { reshaper, editor, survey, read }.at(window)?;
        let (shards, no_such) =
            (first..wanted.shards.end as usize, SimError::Inconsistent("no such tile"));
        let source = |back: u32, shards: Range<u32>, part| {
            let wanted = Read { window: WindowId(window - back), shards, part };
            reshaper.tiles(wanted, reshaper.tiles_end(survey), read)
        };
        let remaps = match &step.tiles {
            Tiles::None => return Err(no_such),
            Tiles::Remaps(all) => all.get(shards).ok_or(no_such)?,
            Tiles::Relinks(all) => {
                let part = wanted.part.min(Part::Detail);
                let each = all.get(shards).ok_or(no_such)?.iter().zip(source(
                    0,
                    wanted.shards.clone(),
                    part,
                )?);
                return each
                    .map(|(own, source)| Ok(own.tile(&source, part, reshaper.end)?))
                    .collect();
            }
        };
        let has_own_routes = editor.prices.has_own_routes();
        let lacks_detail = wanted.part < Part::Detail && !has_own_routes;
        let part = remaps
            .iter()
            .map(Remap::part_for_program)
            .max()
            .filter(|_| lacks_detail)
            .unwrap_or(Part::Detail);
        let mut sources =
            Vec::from_iter(source(0, wanted.shards.clone(), part)?.into_iter().map(|it| vec![it]));
        let backs =
            std::collections::BTreeSet::from_iter(remaps.iter().flat_map(|it| &it.backs()[1..]));
        for back in backs {
            let needs = |remap: &Remap| remap.backs().contains(back);
            let [from, to] = [remaps.iter().position(needs), remaps.iter().rposition(needs)]
                .map(|it| it.unwrap_or(0));
            let tiles =
                source(*back, (first + from) as u32..(first + to + 1) as u32, Part::Detail)?;
            (from..)
                .zip(tiles)
                .filter(|own| needs(&remaps[own.0]))
                .for_each(|(at, it)| sources[at].push(it));
        }
        let (base, start) = (Phase(reshaper.base(window)), self.plan.window_start(wanted.window));
        let own = (base, reshaper.end);
        let make = |(at, (remap, sources)): (usize, (&Remap, &Vec<Bytes>))| {
            Ok(match lacks_detail {
                false if has_own_routes => {
                    let anchored = |source| {
                        let timed = Timed::of(source, &self.plan.shards[first + at].ranks)?;
                        Ok((
                            route_prices::lengths(&editor.prices, &timed, reshaper.end),
                            timed.tile,
                        ))
                    };
                    let each = sources.iter().map(anchored).collect::<Result<_, SimError>>();
                    let (lengths, tiles): (Vec<_>, Vec<_>) = each?;
                    let tile = remap.tile_with((&tiles[0], &lengths), own, start)?;
                    tile.slice(..wanted.part.min(Part::Detail).end(&tile)?)
                }
                true => {
                    remap.program(sources, own, (wanted.part == Part::Inputs).then_some(start))?
                }
                false => remap.tile(sources, own, start)?,
            })
        };
        match remaps.len() > 1 && reshaper.workshop.threads() > 1 {
            true => reshaper
                .in_workshop(0, || remaps.par_iter().zip(&sources).enumerate().map(make).collect()),
            false => remaps.iter().zip(&sources).enumerate().map(make).collect(),
        }
    }
}
