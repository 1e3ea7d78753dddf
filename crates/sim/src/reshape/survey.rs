//! What must be known of a whole graph before any of its windows can be edited by itself.
//!
//! One server leads, and [asks](Ask) those that hold the tiles. The result follows from the graph and the
//! edits alone, however the windows were shared out, so it is only a cache.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::{Decoder, End, ShardId, Structure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::counts::{Chain, Counters, Counting, Runs, Sums};
use super::drop::SharedSteps;
use super::editor::{Deadlock, Editor, Findings};
use super::links::Spread;
use super::route_fit::{RouteCosts, Sample};
use super::search::{self, OrderBy, Transfers};
use super::state::hash;
use super::steps::Stepper;
use super::timed::Timed;
use super::window::Outcome;
use super::{Handling, Reshaper, placement, trial};
use crate::exchange::Reading;
use crate::scenario::refuse;
use crate::scenario::reshaping::Order;
use crate::{ReadTiles, SimError};

/// The search for an order reads the most frequent kinds of window, up to so many events, or else so many windows.
const TRAFFIC_EVENTS: u64 = 20_000_000;
const TRAFFIC_WINDOWS: usize = 4;
/// Routes are fitted to windows from all over the trace, up to so many events, or else so many windows.
const FLIGHT_EVENTS: u64 = 4_000_000;
const FLIGHT_WINDOWS: usize = 8;
/// Counters are kept for every window until they have so many runs in all, and then only for every so many windows.
const DENSE_RUNS: usize = 100_000;
const SPARSE_WINDOWS: u32 = 64;
const MISFIT: SimError = SimError::Inconsistent("a survey got the answer to another question");

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// For each window, a hash of all but its times.
    pub(super) shapes: Vec<u64>,
    /// For each rank, the node that the search gives it.
    pub(super) best: Option<Vec<u32>>,
    pub(super) order_by: OrderBy,
    /// Those that give other orders, which are yet to be tried.
    other_orders: Vec<OrderBy>,
    /// As in its [`Links`](super::links::Links).
    pub(super) traffic: Option<f64>,
    pub(super) route_costs: RouteCosts,
    pub(super) comms: BTreeMap<u32, Spread>,
    pub(super) counting: Counting,
    /// For each window that can be begun cold, its index into `counters`.
    pub(super) counters_of: Vec<Option<u32>>,
    pub(super) counters: Vec<Counters>,
    pub(super) last_windows: Vec<Runs<Option<u32>>>,
    /// For each window, the hash of the state that it begins with, and what it becomes.
    pub(super) windows: Vec<(u64, Outcome)>,
    pub(super) findings: Findings,
    /// What the largest window's edit takes while it is kept.
    pub(super) most_edit_bytes: u64,
    /// Who would wait for whom in a circle, with the edges that the trace leaves open.
    pub(super) possible_deadlock: Option<String>,
}

impl Survey {
    /// Whether the graph has the likeliest recorded edges, and only those handshakes more that are sure.
    pub(super) fn only_sure_edges(&self) -> bool {
        self.possible_deadlock.is_some()
    }
}

/// A window's sums, and the ranks that call collectives there on each communicator but the world's.
pub(super) type Counted = (Sums, Vec<(u32, u32)>);

/// A part of a survey, for the server that holds its windows. It comes with the survey so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask(Question);

impl Ask {
    pub fn handling(&self) -> Handling {
        if matches!(self.0, Question::Steps(..) | Question::Trial(_)) {
            Handling::Edit
        } else {
            Handling::Read
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Question {
    Shapes(Range<u32>),
    /// Windows, each with how many it stands for.
    Traffic(Vec<(u32, i64)>),
    Flights(Vec<u32>),
    Sums(Vec<u32>),
    /// With how many earlier windows to edit first.
    Steps(Range<u32>, u32),
    /// How much longer some windows replay than they were recorded. It comes with a whole survey.
    Trial(Range<u32>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Told(Answer);

#[derive(Debug, Serialize, Deserialize)]
enum Answer {
    Shapes(Vec<u64>),
    Traffic(Transfers),
    Flights(Sample),
    /// With the ranks that call collectives on each communicator but the world's.
    Sums(Vec<Sums>, BTreeMap<u32, BTreeSet<u32>>),
    Steps(Steps),
    Trial(i64),
}

/// They end early at a deadlock, and have no windows behind one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Steps {
    pub windows: Vec<(u64, Outcome)>,
    pub after: u64,
    pub findings: Findings,
    pub most_edit_bytes: u64,
}

/// Gets the answers to some questions, each for the part of the windows at that index.
pub type AskAll<'a> = &'a dyn Fn(&Survey, Vec<(usize, Ask)>) -> Result<Vec<Told>, SimError>;

/// The first deadlock, with its window.
type Stop = Option<(u32, Deadlock)>;

struct Leader<'a> {
    reshaper: &'a Reshaper,
    parts: &'a [Range<u32>],
    ask: AskAll<'a>,
    survey: Survey,
}

impl Reshaper {
    /// Leads a survey. `parts` cover the windows in order. It refuses edits that select nothing or would deadlock.
    pub fn survey(&self, parts: &[Range<u32>], ask: AskAll<'_>) -> Result<Survey, SimError> {
        // What the plan alone refuses costs no reading.
        self.editor(&Survey::default())?;
        let mut survey = self.likeliest_of_same_tiles().cloned().unwrap_or_default();
        if self.has_likeliest_survey() {
            return Ok(survey);
        }
        let (windows, findings) = Default::default();
        let mut counting =
            self.likeliest.as_ref().map(|it| it.counting.clone()).unwrap_or_default();
        if let Some((_, reading)) = counting.other_reading.filter(|it| Some(it.0) == self.end) {
            (counting.reading, survey) = (reading, Survey::default());
        }
        let survey = Survey { windows, findings, counting, ..survey };
        let mut leader = Leader { reshaper: self, parts, ask, survey };
        self.lead(&mut leader)?;
        let Some(place) = self.edits.place.as_ref().filter(|_| self.end.is_none()) else {
            return Ok(leader.survey);
        };
        let others = std::mem::take(&mut leader.survey.other_orders);
        if others.is_empty() {
            return Ok(leader.survey);
        }
        // The search does not know which transfers the job waits for, so a replay decides. A later order wins a tie.
        let windows = trial::windows(&self.recorded, &leader.survey);
        let mut best = (leader.try_out(&windows)?, std::mem::take(&mut leader.survey));
        let is_recorded = self.edits.only_places()
            && placement::first_order(place, &self.recorded)? == self.recorded.rank_node;
        for order_by in others {
            let changes_nothing = order_by == OrderBy::Nothing && is_recorded;
            if changes_nothing && best.0 < 0 {
                continue;
            }
            leader.survey = Survey { order_by, ..Survey::default() };
            self.lead(&mut leader)?;
            let ns = if changes_nothing { 0 } else { leader.try_out(&windows)? };
            if ns <= best.0 {
                best = (ns, std::mem::take(&mut leader.survey));
            }
        }
        Ok(best.1)
    }

    fn lead(&self, leader: &mut Leader) -> Result<(), SimError> {
        loop {
            let mut exchanges = 0;
            if leader.survey.shapes.is_empty() {
                leader.find_shapes()?;
                leader.search()?;
                leader.fit_routes()?;
                exchanges = leader.count()?;
            }
            let mut stop = leader.edit()?;
            if self.end.is_none() && !leader.survey.only_sure_edges() {
                leader.count_alike(exchanges, &mut stop)?;
            }
            let Some((window, deadlock)) = stop else { return leader.check_selections() };
            let words = deadlock.in_words(&self.recorded, self.base(window));
            let is_sure = self.end.is_none() && matches!(deadlock, Deadlock::PartlyDropped { .. });
            if is_sure || leader.survey.only_sure_edges() {
                refuse(format!("the job would deadlock: {words}{}", deadlock.cure()))?;
            }
            leader.survey = Survey {
                possible_deadlock: Some(words),
                order_by: leader.survey.order_by,
                counting: std::mem::take(&mut leader.survey.counting),
                ..Survey::default()
            };
        }
    }

    /// The likeliest graph's survey, if this is an end that edits the same recorded tiles.
    fn likeliest_of_same_tiles(&self) -> Option<&Survey> {
        let (likeliest, end) = self.likeliest.as_deref().zip(self.end)?;
        let has_own_tiles = self.recorded.windows.iter().any(|it| it.has_end(end));
        (!has_own_tiles && !likeliest.only_sure_edges()).then_some(likeliest)
    }

    /// Whether this is an end that differs only in lengths and costs, and so needs no survey of its own.
    pub fn has_likeliest_survey(&self) -> bool {
        let both = self.likeliest_of_same_tiles().zip(self.end);
        both.is_some_and(|(likeliest, end)| !likeliest.findings.has_other_edges[end as usize])
    }

    /// The same in one process.
    pub fn survey_alone(
        &self,
        parts: &[Range<u32>],
        read: ReadTiles<'_>,
    ) -> Result<Survey, SimError> {
        self.survey(parts, &|known, asks| {
            asks.iter().map(|own| self.answer(known, &own.1, read)).collect()
        })
    }

    pub fn answer(
        &self,
        known: &Survey,
        Ask(question): &Ask,
        read: ReadTiles<'_>,
    ) -> Result<Told, SimError> {
        Ok(Told(match question {
            Question::Shapes(windows) => Answer::Shapes(
                windows
                    .clone()
                    .map(|at| self.shape((at, self.tiles_end(known)), read))
                    .collect::<Result<_, _>>()?,
            ),
            Question::Traffic(windows) => {
                let mut all = Transfers::default();
                for &(window, count) in windows {
                    let tiles = self.whole_window(window, None, read)?;
                    let of_tile = |(shard, tile)| search::transfers(&self.recorded, shard, tile);
                    let each = || {
                        Ok(tiles
                            .par_iter()
                            .enumerate()
                            .map(of_tile)
                            .collect::<Result<Vec<_>, _>>()?)
                    };
                    let each = self.handle((Handling::Read, window), each)?;
                    all.add(each.into_iter().map(|own| (own, count)));
                }
                Answer::Traffic(all)
            }
            Question::Flights(windows) => {
                let (links, mut all) = (self.editor(known)?.1.prices.links, Sample::default());
                let routes = links.as_ref().and_then(|it| it.routes[0].as_ref()).ok_or(MISFIT)?;
                let of_tile = |(tile, shard): (&bytes::Bytes, &ripplecast_tile::Shard)| {
                    Ok(Sample::of(&Timed::of(tile, &shard.ranks)?, routes, &self.recorded.network))
                };
                for &window in windows {
                    let tiles = self.whole_window(window, None, read)?;
                    let each = tiles.par_iter().zip(&self.recorded.shards).map(of_tile);
                    let sample = || each.try_reduce(Sample::default, |a, b| Ok(a.and(b)));
                    all = all.and(self.handle((Handling::Read, window), sample)?);
                }
                Answer::Flights(all)
            }
            Question::Sums(windows) => {
                let ((_, editor), mut members) =
                    (self.editor(known)?, BTreeMap::<_, BTreeSet<_>>::new());
                let sums = windows.iter().map(|&at| {
                    let counted = self.counted((at, &editor), known, read)?;
                    counted.1.iter().for_each(|&(comm, rank)| {
                        _ = members.entry(comm).or_default().insert(rank)
                    });
                    Ok(counted.0.clone())
                });
                Answer::Sums(sums.collect::<Result<_, SimError>>()?, members)
            }
            Question::Trial(windows) => {
                let changed = self.clone().finish(Arc::new(known.clone()))?;
                let changed_ns =
                    trial::length_ns(changed.plan(), windows, &|it| changed.read(it, read))?;
                Answer::Trial(changed_ns - trial::length_ns(&self.recorded, windows, read)?)
            }
            Question::Steps(windows, depth) => {
                let (_, editor) = self.editor(known)?;
                let stepper = Stepper { reshaper: self, editor: &editor, survey: known, read };
                Answer::Steps(stepper.through(windows.clone(), *depth)?)
            }
        }))
    }

    /// The ends of a range mostly have the likeliest graph's.
    fn counted(
        &self,
        (window, editor): (u32, &Editor),
        known: &Survey,
        read: ReadTiles<'_>,
    ) -> Result<Arc<Counted>, SimError> {
        let key = hash(&(
            self.edits_key,
            known.shapes[window as usize],
            self.selected_phases(editor, window),
            known.counting.key(),
        ));
        let of_tile = |(bytes, shard): (&bytes::Bytes, &ripplecast_tile::Shard)| {
            let has_comms = editor.prices.links.is_some()
                && Structure::actions(bytes)?.iter().any(|it| it.comm != 0);
            if !has_comms && editor.calls.is_empty() {
                return Ok(Default::default());
            }
            let program = Decoder::default().program(ShardId(0), bytes)?;
            let (tile, mut calls) =
                (program.structure(bytes)?.without_lengths(program)?.tile, Vec::new());
            for ((_, entries), rank) in tile.track_spans().zip(&shard.ranks).filter(|_| has_comms) {
                calls.extend(
                    entries
                        .map(|at| (tile.action_of(at).comm, rank.0))
                        .filter(|it| it.0 != 0)
                        .unique(),
                );
            }
            Ok((Sums::of_tile(editor, (&tile, &shard.ranks), self.base(window)), calls))
        };
        self.cache.counts.get(&key, || {
            let tiles = self.whole_window(window, self.tiles_end(known), read)?;
            let each = || tiles.par_iter().zip(&self.recorded.shards).map(of_tile).collect();
            let (sums, calls): (Vec<_>, Vec<Vec<_>>) =
                self.handle((Handling::Read, window), each)?;
            let counted = (Sums::join(&sums), calls.concat());
            let weight = 1 + counted.0.runs() + counted.1.len();
            Ok((Arc::new(counted), weight))
        })
    }
}

impl Leader<'_> {
    fn ask(
        &self,
        questions: impl Iterator<Item = (usize, Question)>,
    ) -> Result<Vec<Answer>, SimError> {
        let told =
            (self.ask)(&self.survey, questions.map(|(part, own)| (part, Ask(own))).collect())?;
        Ok(told.into_iter().map(|own| own.0).collect())
    }

    /// Some items for ascending windows, by the part that each is in.
    fn by_part<T>(&self, items: Vec<T>, window: impl Fn(&T) -> u32) -> BTreeMap<usize, Vec<T>> {
        let mut all = BTreeMap::<_, Vec<T>>::new();
        for item in items {
            all.entry(self.parts.partition_point(|own| own.end <= window(&item)))
                .or_default()
                .push(item);
        }
        all
    }

    fn find_shapes(&mut self) -> Result<(), SimError> {
        for answer in self.ask(self.parts.iter().cloned().map(Question::Shapes).enumerate())? {
            let Answer::Shapes(own) = answer else { return Err(MISFIT) };
            self.survey.shapes.extend(own);
        }
        Ok(())
    }

    fn search(&mut self) -> Result<(), SimError> {
        let Reshaper { edits, recorded, likeliest, .. } = self.reshaper;
        if let Some(likeliest) = likeliest {
            (self.survey.best, self.survey.traffic) = (likeliest.best.clone(), likeliest.traffic);
            self.survey.order_by = likeliest.order_by;
            return Ok(());
        }
        let Some(place) = &edits.place else { return Ok(()) };
        let searches = place.order == Some(Order::Best);
        let scatters = recorded.transfers.scatter.mean.is_some();
        if !searches && !scatters {
            return Ok(());
        }
        let [messages, traffic] = self.transfers()?.into_traffic();
        if searches {
            let given = placement::first_order(place, recorded)?;
            let of_all = search::best_order(&traffic, &given);
            let of_messages = if messages == traffic {
                of_all.clone()
            } else {
                search::best_order(&messages, &given)
            };
            let differ = [
                (OrderBy::Messages, of_messages != of_all && of_messages != given),
                (OrderBy::Nothing, given != of_all),
            ];
            self.survey.other_orders =
                differ.into_iter().filter(|it| it.1).map(|it| it.0).collect();
            self.survey.best = Some(match self.survey.order_by {
                OrderBy::All => of_all,
                OrderBy::Messages => of_messages,
                OrderBy::Nothing => given,
            });
        }
        if scatters {
            let placed = placement::placed(Some(place), recorded, self.survey.best.as_deref())?;
            let [old_ns, new_ns] =
                [&**recorded, &placed].map(|it| search::between_ns(&traffic, &it.rank_node));
            self.survey.traffic =
                (old_ns > 0 && old_ns != new_ns).then(|| new_ns as f64 / old_ns as f64);
        }
        Ok(())
    }

    fn try_out(&self, windows: &Range<u32>) -> Result<i64, SimError> {
        let part = self.parts.partition_point(|own| own.end <= windows.start);
        match self.ask([(part, Question::Trial(windows.clone()))].into_iter())?[..] {
            [Answer::Trial(ns)] => Ok(ns),
            _ => Err(MISFIT),
        }
    }

    fn fit_routes(&mut self) -> Result<(), SimError> {
        let Reshaper { recorded, likeliest, .. } = self.reshaper;
        if let Some(likeliest) = likeliest {
            self.survey.route_costs = likeliest.route_costs.clone();
            return Ok(());
        }
        let links = self.reshaper.editor(&self.survey)?.1.prices.links;
        if !links.is_some_and(|it| it.routes.iter().all(Option::is_some)) {
            return Ok(());
        }
        let all = recorded.windows.len();
        let count = (all as u64 * FLIGHT_EVENTS / recorded.events().max(1)) as usize;
        let count = count.max(FLIGHT_WINDOWS).min(all);
        let windows = (0..count).map(|at| ((2 * at + 1) * all / (2 * count)) as u32);
        let (asks, mut sample) = (self.by_part(windows.collect(), |&it| it), Sample::default());
        for answer in
            self.ask(asks.into_iter().map(|(part, own)| (part, Question::Flights(own))))?
        {
            let Answer::Flights(own) = answer else { return Err(MISFIT) };
            sample = sample.and(own);
        }
        let costs = RouteCosts::fit(&sample, &recorded.network);
        self.survey.route_costs =
            if self.reshaper.edits.switches.is_empty() { costs.by_level() } else { costs };
        Ok(())
    }

    /// Reads the most frequent kinds of window.
    fn transfers(&self) -> Result<Transfers, SimError> {
        let recorded = &self.reshaper.recorded;
        let mut kinds = FxHashMap::<u64, (u32, i64)>::default();
        (0..)
            .zip(&self.survey.shapes)
            .for_each(|(at, &shape)| kinds.entry(shape).or_insert((at, 0)).1 += 1);
        // Among equally frequent ones, the bits of a hash give an even spread.
        let mut kinds = Vec::from_iter(kinds);
        kinds.sort_unstable_by_key(|&(shape, (_, count))| (-count, shape));
        let mut events = 0;
        let read =
            kinds.into_iter().map(|own| own.1).enumerate().take_while(|&(at, (window, _))| {
                events += recorded.windows[window as usize].events;
                at < TRAFFIC_WINDOWS || events <= TRAFFIC_EVENTS
            });
        let asks = self.by_part(read.map(|own| own.1).collect(), |own| own.0);
        let mut each = Vec::new();
        for answer in
            self.ask(asks.into_iter().map(|(part, own)| (part, Question::Traffic(own))))?
        {
            let Answer::Traffic(own) = answer else { return Err(MISFIT) };
            each.push((own, 1));
        }
        let mut all = Transfers::default();
        all.add(each);
        Ok(all)
    }

    /// Where ranks have counted their calls unlike each other, looks for a way in which they do not.
    /// So many `exchanges` were counted, and the edit came to that `stop`.
    fn count_alike(&mut self, mut exchanges: u64, stop: &mut Stop) -> Result<(), SimError> {
        if matches!(stop, Some((_, Deadlock::PartlyDropped { .. }))) {
            self.survey.counting.shared_steps =
                vec![SharedSteps::default(); self.reshaper.edits.calls.len()];
            exchanges = self.count()?;
            *stop = self.edit()?;
        }
        if exchanges > 0 && !self.survey.findings.is_out_of_step {
            return self.weigh_readings(exchanges, stop);
        }
        for reading in [Reading::Plain, Reading::Parted, Reading::Whole] {
            if !self.survey.findings.is_out_of_step {
                break;
            }
            let (mut other, count) = self.counted_in(reading)?;
            if count == exchanges {
                continue;
            }
            let other_stop = other.edit()?;
            if reading == Reading::Plain
                || !other.survey.findings.is_out_of_step && (other_stop.is_none() || stop.is_some())
            {
                (self.survey, *stop, exchanges) = (other.survey, other_stop, count);
            }
        }
        Ok(())
    }

    /// All ranks agree on so many `timed` exchanges. If they agree on other plain ones too, it takes the
    /// likelier reading, and leaves the other to an end of the range. Longer exchanges gain more.
    fn weigh_readings(&mut self, timed: u64, stop: &mut Stop) -> Result<(), SimError> {
        let (mut other, plain) = self.counted_in(Reading::Plain)?;
        if plain == timed || other.edit()?.is_some() || other.survey.findings.is_out_of_step {
            return Ok(());
        }
        let (packed, both_run) = (self.counted_in(Reading::Packed)?.1, stop.is_none());
        let is_plain = packed.abs_diff(plain) < packed.abs_diff(timed);
        if is_plain {
            std::mem::swap(&mut self.survey, &mut other.survey);
            *stop = None;
        }
        if both_run {
            let end = if is_plain == (plain < timed) { End::High } else { End::Low };
            let Survey { counting, findings, .. } = &mut self.survey;
            counting.other_reading = Some((end, other.survey.counting.reading));
            findings.choose(None, |it| it == Some(end));
        }
        Ok(())
    }

    /// The survey as far as its counts in another reading, and the number of exchanges there.
    fn counted_in(&self, reading: Reading) -> Result<(Self, u64), SimError> {
        let mut other = Leader { survey: self.survey.clone(), ..*self };
        other.survey.counting.reading = reading;
        let count = other.count()?;
        Ok((other, count))
    }

    /// Reads one window of each kind, for the counters and the communicators. Gives the number of merged and postponed exchanges.
    fn count(&mut self) -> Result<u64, SimError> {
        (self.survey.counters, self.survey.counters_of, self.survey.windows) = Default::default();
        let editor = &self.reshaper.editor(&self.survey)?.1;
        let (reshaper, plan) = (self.reshaper, &*self.reshaper.recorded);
        let (counts, links) =
            (editor.calls.iter().any(|it| it.counts()), editor.prices.links.as_ref());
        let (mut known, mut examples) = (FxHashMap::default(), Vec::new());
        let kind = |(window, &shape): (u32, &u64)| {
            *known.entry((shape, reshaper.selected_phases(editor, window))).or_insert_with(|| {
                examples.push(window);
                examples.len() - 1
            })
        };
        let kinds = Vec::from_iter((0..).zip(&self.survey.shapes).map(kind));
        let asks =
            self.by_part(if counts || links.is_some() { examples } else { Vec::new() }, |&it| it);
        let (mut sums, mut members) =
            (Vec::new(), BTreeMap::from([(0, BTreeSet::from_iter(0..plan.ranks()))]));
        for answer in self.ask(asks.into_iter().map(|(part, own)| (part, Question::Sums(own))))? {
            let Answer::Sums(own, called) = answer else { return Err(MISFIT) };
            sums.extend(own);
            called
                .into_iter()
                .for_each(|(comm, ranks)| members.entry(comm).or_default().extend(ranks));
        }
        let survey = &mut self.survey;
        if let Some(links) = links {
            let spread = |ranks| Spread::of(&Vec::from_iter(ranks), plan, links);
            survey.comms = members.into_iter().map(|(comm, ranks)| (comm, spread(ranks))).collect();
        }
        for (clause, steps) in survey.counting.shared_steps.iter_mut().enumerate() {
            let windows = (0..).zip(&kinds).map(|(at, &kind)| (reshaper.base(at), &sums[kind]));
            *steps = SharedSteps::of(clause, windows);
        }
        let (mut chain, mut known, mut runs) =
            (Chain::new(editor.calls.len(), plan.ranks()), FxHashMap::default(), 0);
        for (window, kind) in (0..).zip(kinds) {
            let counters = chain.counters();
            let at = known.get(&counters).copied().or_else(|| {
                (runs < DENSE_RUNS || window % SPARSE_WINDOWS == 0).then_some(())?;
                runs += counters.iter().map(Runs::len).sum::<usize>();
                survey.counters.push(counters.clone());
                Some(*known.entry(counters).or_insert(survey.counters.len() as u32 - 1))
            });
            survey.counters_of.push(at);
            if counts {
                chain.add(editor, (window, reshaper.next_base_by(window)), &sums[kind]);
            }
        }
        survey.last_windows = chain.last_windows();
        Ok(chain.exchanges)
    }

    /// Edits all parts side by side. One that did not begin as the part before it ends looks further back.
    fn edit(&mut self) -> Result<Stop, SimError> {
        self.survey.findings = Findings::default();
        let (mut depths, mut all) = (vec![0; self.parts.len()], BTreeMap::<usize, Steps>::new());
        let mut due = Vec::from_iter(0..self.parts.len());
        while !due.is_empty() {
            let asks =
                due.iter().map(|&at| (at, Question::Steps(self.parts[at].clone(), depths[at])));
            for (&at, answer) in due.iter().zip(self.ask(asks)?) {
                let Answer::Steps(own) = answer else { return Err(MISFIT) };
                all.insert(at, own);
            }
            due.clear();
            for (&at, own) in &all {
                let before = at.checked_sub(1).map(|before| all[&before].after);
                if before.is_some() && before != own.windows.first().map(|it| it.0) {
                    due.push(at);
                } else if let Some(deadlock) =
                    own.findings.deadlock.as_ref().filter(|_| due.is_empty())
                {
                    let window = self.parts[at].start + own.windows.len() as u32 - 1;
                    self.survey.findings.is_out_of_step =
                        all.range(..=at).any(|it| it.1.findings.is_out_of_step);
                    return Ok(Some((window, deadlock.clone())));
                }
                // What comes behind a deadlock matters only if that turns out to be none.
                if own.windows.is_empty() || own.findings.deadlock.is_some() {
                    break;
                }
            }
            if due.first().is_some_and(|&at| depths[at] >= self.parts[at].start) {
                return Err(SimError::Inconsistent("two servers edited a window differently"));
            }
            due.iter().for_each(|&at| depths[at] = (4 * depths[at]).clamp(1, self.parts[at].start));
        }
        for own in all.into_values() {
            self.survey.windows.extend(own.windows);
            self.survey.findings.merge(own.findings);
            self.survey.most_edit_bytes = self.survey.most_edit_bytes.max(own.most_edit_bytes);
        }
        Ok(None)
    }

    fn check_selections(&self) -> Result<(), SimError> {
        let (findings, (_, editor)) = (&self.survey.findings, self.reshaper.editor(&self.survey)?);
        let is_idle = |&(at, _): &(usize, _)| findings.selected >> at & 1 == 0;
        // An end of the range may read a call otherwise.
        if let Some((at, calls)) =
            editor.calls.iter().enumerate().find(is_idle).filter(|_| editor.end.is_none())
        {
            let (text, calls) = (&calls.text, calls.change.calls_in_words());
            refuse(match findings.preceded >> at & 1 {
                0 => format!(
                    "{text} selects no {calls}; `ripplecast waits` lists the regions in which ranks wait"
                ),
                _ => format!(
                    "{text} selects only calls that an earlier --overlap has taken; keep one, or put the narrower first"
                ),
            })?;
        }
        Ok(())
    }
}
