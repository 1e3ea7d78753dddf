//! Builds one window for all ranks: match, repair, anchor, and write the tiles.
//!
//! With every rank in one memory, any rule may look at any rank. Each stage runs in parallel over
//! ranks or shards, and gives the same result on any number of threads.

mod actions;
mod anchor;
mod call;
mod collectives;
mod cut;
mod deal;
mod draft;
mod emit;
mod ends;
mod few_shares;
mod held;
mod link;
mod matched;
mod moves;
mod possible;
mod prices;
mod reach;
mod readings;
mod repair;
mod skim;
mod template;
mod ties;
mod track;
mod wait;
mod warm_up;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{LinkCosts, Shard, ShardId, Window, encode_window};
use ripplecast_trace::RankId;

use self::collectives::Collectives;
use self::cut::Cut;
use self::draft::Drafter;
use self::emit::Layout;
use self::link::{Seeker, link_again, link_far};
use self::matched::{Carry, Live, Matched, Need};
use self::template::{End, ShardTemplate, Start, Template};
use self::ties::Bans;
use self::track::Track;
use self::warm_up::Expected;
use crate::health::Tally;
use crate::slice::Slice;
use crate::windows::Boundary;
use crate::{BuildError, Making, Recipe};

const MAX_TEMPLATES: usize = 32;
/// Once so many templates in a row have gone unused, one is made only for a window that recurs.
const HOPEFUL_TEMPLATES: u32 = 4;
const REMEMBERED_KEYS: usize = 256;
/// How many ranks ahead memory is asked for.
const AHEAD: usize = 2;

/// How far the state that a window starts from can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    /// It descends from the start of the trace.
    Exact,
    /// It descends from a warm-up, and is checked afterwards.
    Guess,
    /// This window is part of a warm-up. Whatever began before `stale_ns` and
    /// lacks a partner is taken to have had one before the warm-up.
    WarmUp { stale_ns: i64 },
}

#[allow(clippy::large_enum_variant, reason = "there is one for each window, and none is kept")]
pub(crate) enum Outcome {
    WarmedUp,
    Built(Vec<Bytes>, Window, Tally),
    /// Something was open for longer than the warm-up reached back.
    WrongGuess,
}

/// The state between two windows.
pub(crate) struct Frontier {
    pub recipe: Arc<Recipe>,
    network: LinkCosts,
    making: Making,
    /// For each rank, its shard and its track there.
    places: Vec<(ShardId, u32)>,
    tracks: Vec<Track>,
    state: State,
    /// The one used last comes first.
    templates: Vec<Template>,
    /// The keys of the latest windows that had no template, and how many came since one was used.
    unserved: VecDeque<u64>,
    misses: u32,
    /// How many windows templates have served.
    pub repeated: u32,
}

#[derive(Default)]
enum State {
    /// Nothing is known of the past.
    Fresh,
    /// What is open is in the tracks.
    #[default]
    Open,
    /// The same, but nothing is open.
    Rest,
    /// The tracks are empty.
    Cut(Cut),
}

impl Frontier {
    pub fn new(recipe: Arc<Recipe>, network: LinkCosts, making: Making) -> Self {
        let places = recipe.plan.rank_places();
        let tracks = places.iter().map(|_| Track::default()).collect();
        let (templates, unserved, misses, repeated) = Default::default();
        Self {
            recipe,
            network,
            making,
            places,
            tracks,
            state: State::Fresh,
            templates,
            unserved,
            misses,
            repeated,
        }
    }

    /// Keeps only its templates.
    pub fn forget_state(&mut self) {
        self.tracks.fill_with(Track::default);
        self.state = State::Fresh;
    }

    pub fn has_useful_templates(&self) -> bool {
        self.templates.iter().any(|template| template.uses > 0)
    }

    /// The memory that it needs, going by what was open when the last window began.
    pub fn needed_bytes(&self) -> u64 {
        let open: u64 = self.tracks.iter().map(|track| u64::from(track.carried)).sum();
        self.recipe.window_bytes + crate::windows::beyond_bytes(open.min(self.recipe.posted_ahead))
    }

    /// Equal for equal states. It is 0 before the first window.
    pub fn hash(&self) -> u64 {
        let tracks = self.tracks.par_iter().enumerate().with_min_len(256);
        match &self.state {
            State::Fresh => 0,
            State::Open | State::Rest => {
                tracks.map(|(rank, track)| track.hash(rank as u32)).reduce(|| 0, u64::wrapping_add)
            }
            State::Cut(cut) => cut.hash(),
        }
    }

    /// Moves on to the end of a warm-up's window without matching it, and says whether it could.
    pub fn skim(&mut self, window: u32, slices: &[Slice]) -> Result<bool, BuildError> {
        let Boundary { time_ns, meeting, quiet, .. } = self.recipe.boundaries[window as usize];
        if !matches!(self.state, State::Fresh | State::Rest) {
            return Ok(false);
        } else if quiet && let Some(cut) = skim::to_cut(&self.recipe, slices)? {
            self.forget_state();
            self.state = State::Cut(cut);
        } else if meeting.is_none()
            && let Some(rests) = skim::to_rest(&self.recipe, slices, time_ns)?
        {
            self.tracks.iter_mut().zip(&rests).for_each(|(track, rest)| track.rest_at(rest));
            self.state = State::Rest;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Takes a window's slices, by group, and moves on to its end.
    pub fn advance(
        &mut self,
        window: u32,
        slices: &[Slice],
        trust: Trust,
        with_tiles: bool,
    ) -> Result<Outcome, BuildError> {
        let groups = self.recipe.groups().count() as usize;
        assert_eq!(slices.len(), groups, "a window takes one slice of each group");
        let boundary = self.recipe.boundaries.get(window as usize);
        let start = match &self.state {
            State::Cut(cut) => Some(Start::Cut(cut)),
            State::Rest => Some(Start::Rest(&self.tracks)),
            State::Fresh | State::Open => None,
        };
        let mut key = None;
        if let (Some(start), Some(boundary), true) = (start, boundary, with_tiles) {
            let own = template::key(start, slices, boundary);
            if let Some(known) = self.templates.iter().position(|template| template.key == own) {
                self.templates[..=known].rotate_right(1);
                if let Some((tiles, about, end)) =
                    self.templates[0].build(&self.recipe, start, slices, boundary)?
                {
                    self.end_at(end);
                    (self.misses, self.repeated) = (0, self.repeated + 1);
                    self.templates[0].uses += 1;
                    return Ok(Outcome::Built(tiles, about, Tally::default()));
                }
            } else {
                key = Some(own)
                    .filter(|own| self.misses < HOPEFUL_TEMPLATES || self.unserved.contains(own));
                self.unserved.truncate(REMEMBERED_KEYS - 1);
                self.unserved.push_front(own);
            }
        }
        self.misses += 1;
        self.match_window(window, slices, (trust, with_tiles), key)
    }

    fn end_at(&mut self, end: End) {
        self.state = match end {
            End::Cut(cut) => State::Cut(cut),
            End::Rest(rests) => {
                let tracks = self.tracks.par_iter_mut().zip(&self.places).with_min_len(1024);
                tracks.for_each(|(track, &(shard, place))| {
                    track.rest_at(&rests[shard.index()][place as usize]);
                });
                State::Rest
            }
        };
    }

    /// Builds a window from all of its slices. If it can serve as a template, that is kept under `key`.
    fn match_window(
        &mut self,
        window: u32,
        slices: &[Slice],
        (trust, with_tiles): (Trust, bool),
        key: Option<u64>,
    ) -> Result<Outcome, BuildError> {
        let recipe = self.recipe.clone();
        let boundary = recipe.boundaries.get(window as usize);
        let expected = match trust {
            Trust::WarmUp { .. } => Expected::of(&recipe, slices, &self.tracks)?,
            _ => Expected::default(),
        };
        let mut seekers = self.load(window, slices, &expected)?;
        let (mut tally, mut repaired, mut is_usual) = (Tally::default(), false, false);
        let (collectives, carry, built) = loop {
            let collectives = self.link(seekers)?;
            let matched = Matched {
                recipe: &recipe,
                network: &self.network,
                tracks: &self.tracks,
                collectives: &collectives,
            };
            let layout =
                with_tiles.then(|| Layout::new(&matched, &self.places, boundary, self.making));
            let bans = Bans::default();
            // One shard goes through all of this while it is in the cache.
            let examine = |shard: &Shard| {
                let mut drafter =
                    layout.as_ref().map(|it| Drafter::new(&matched, it, &bans, shard));
                let mut live = Vec::with_capacity(shard.ranks.len());
                for (place, &RankId(rank)) in shard.ranks.iter().enumerate() {
                    shard
                        .ranks
                        .get(place + 1)
                        .inspect(|next| matched.tracks[next.index()].prefetch());
                    let is_causal = match &mut drafter {
                        Some(drafter) => drafter.add(rank, !repaired),
                        None => repaired || matched.is_causal(rank),
                    };
                    let own =
                        is_causal.then(|| matched.live(rank, boundary, (trust, &expected)))?;
                    drafter.iter_mut().for_each(|drafter| drafter.carry(rank, &own));
                    live.push(own);
                }
                Some((live, drafter.map(Drafter::finish)))
            };
            let examined: Option<Vec<_>> = recipe.plan.shards.par_iter().map(examine).collect();
            if let Some(examined) = examined {
                let (live, drafts): (Vec<_>, Vec<_>) = examined.into_iter().unzip();
                let carry = matched.carry(live, boundary);
                let Some(layout) = layout else { break (collectives, carry, None) };
                let mut drafts: Vec<_> = drafts.into_iter().flatten().collect();
                ties::break_cycles(&matched, &layout, &carry, &mut drafts);
                is_usual = !repaired && !drafts.iter().any(|draft| draft.rests_on_times);
                let has_ends = ends::which_differ(&drafts);
                let end_parts = match self.making {
                    Making::Likeliest => vec![Vec::new(); drafts.len()],
                    _ => ends::parts((&matched, &layout, &carry), &mut drafts)?,
                };
                if self.making == Making::Ends {
                    drop((drafts, layout));
                    self.carry_over(carry, &collectives);
                    let parts = end_parts.into_iter().map(Bytes::from).collect();
                    return Ok(Outcome::Built(parts, Window::default(), tally));
                }
                let (tiles, mut about) =
                    emit::tiles(&matched, (&layout, None), drafts, &carry, &mut tally);
                about.has_ends = has_ends;
                about.end.0 = matched.end_ns(boundary);
                about.fixed = boundary.is_some_and(|boundary| boundary.fixed);
                break (collectives, carry, Some((tiles, end_parts, about)));
            }
            match repair::repair(
                (&recipe, &self.network),
                &mut self.tracks,
                &collectives,
                window,
                trust,
            )? {
                Some(repairs) => (tally, repaired) = (repairs, true),
                None => return Ok(Outcome::WrongGuess),
            }
            let groups = recipe.groups();
            let tracks = self.tracks.par_chunks_mut(groups.group_ranks()).enumerate();
            seekers = tracks.map(|(at, own)| link_again(own, groups.ranks(at as u32))).collect();
        };
        let rests = |(track, live): (&Track, &Live)| {
            live.halves.is_empty() && track.done as usize == track.calls.len()
        };
        let is_closed = || carry.cut.is_some() || self.tracks.iter().zip(&carry.ranks).all(rests);
        let key = key.filter(|_| is_usual && is_closed());
        let Some((tiles, end_parts, about)) = built else {
            self.carry_over(carry, &collectives);
            return Ok(Outcome::WarmedUp);
        };
        let patterns = slices.par_iter().filter(|_| key.is_some()).map(Slice::pattern);
        let patterns = patterns.collect::<Result<Vec<_>, _>>()?;
        let matched = Matched {
            recipe: &recipe,
            network: &self.network,
            tracks: &self.tracks,
            collectives: &collectives,
        };
        let rules = |(shard, (tile, _)): (&Shard, &(_, _))| {
            key.and_then(|_| ShardTemplate::of(&matched, shard, tile, &patterns))
        };
        let shards: Option<Vec<_>> = recipe.plan.shards.par_iter().zip(&tiles).map(rules).collect();
        let shards = shards.map(|shards| (shards, template::classes(slices, &patterns)));
        drop(patterns);
        self.carry_over(carry, &collectives);
        let (tiles, encoded) =
            encode_window(tiles, about.cut, shards.is_some()).map_err(ends::failed)?;
        if let (Some(key), Some((shards, classes)), Some(tiles)) = (key, shards, encoded) {
            let calls =
                if let State::Cut(cut) = &self.state { Some(cut.calls.clone()) } else { None };
            let events = about.events;
            self.remember(Template { key, tiles, shards, classes, calls, events, uses: 0 });
        }
        let whole = |(tile, ends): (Bytes, Vec<u8>)| match ends.is_empty() {
            true => tile,
            false => [&*tile, &ends].concat().into(),
        };
        Ok(Outcome::Built(tiles.into_iter().zip(end_parts).map(whole).collect(), about, tally))
    }

    /// Makes room by dropping the templates that have served least. Their counts fade as others come.
    fn remember(&mut self, template: Template) {
        let room = self.recipe.template_bytes().saturating_sub(template.bytes() as u64);
        let mut bytes: u64 = self.templates.iter().map(|template| template.bytes() as u64).sum();
        while (bytes > room || self.templates.len() >= MAX_TEMPLATES)
            && let Some(at) =
                (0..self.templates.len()).rev().min_by_key(|&at| self.templates[at].uses)
        {
            bytes -= self.templates.remove(at).bytes() as u64;
            self.templates.iter_mut().for_each(|template| template.uses = template.uses * 3 / 4);
        }
        self.templates.insert(0, template);
    }

    /// Drops all of the window that later ones do not need.
    fn carry_over(&mut self, carry: Carry, collectives: &Collectives) {
        let plan = &self.recipe.plan;
        let runs = self.tracks.par_chunks_mut(64).zip(carry.ranks.par_chunks(64));
        runs.for_each(|(tracks, lives)| {
            for (place, live) in lives.iter().enumerate() {
                if let Some(ahead) = lives.get(place + AHEAD) {
                    tracks[place + AHEAD].prefetch_ends(&ahead.halves);
                }
                tracks[place].count_open_sends();
                if carry.cut.is_none() {
                    tracks[place].carry_over(live);
                }
            }
        });
        if let Some(cut) = carry.cut {
            let last_entry_ns = collectives.all[cut].last.start_ns;
            self.state = State::Cut(Cut::take(&mut self.tracks, &plan.shards, last_entry_ns));
        } else if self.tracks.iter().all(Track::is_at_rest) {
            self.state = State::Rest;
        }
    }

    /// Gives, by group, the halves whose partners are in other groups.
    fn load(
        &mut self,
        window: u32,
        slices: &[Slice],
        expected: &Expected,
    ) -> Result<Vec<Vec<Seeker>>, BuildError> {
        let (recipe, state) = (&*self.recipe, std::mem::take(&mut self.state));
        let boundary = recipe.boundaries.get(window as usize);
        let groups = recipe.groups();
        let stays_open = |track: &Track| match (boundary, track.each_call().next_back()) {
            (Some(Boundary { meeting: Some(_), .. }), Some(_)) => true,
            // The window after a cut always has the cut's closing pieces.
            _ if track.calls.len() == 1 && track.halves.first().is_some_and(|h| h.is_joined()) => {
                false
            }
            (Some(boundary), Some((last, kind))) => last.end_ns > boundary.time_ns && kind.is_mpi,
            _ => false,
        };
        let tracks = self.tracks.par_chunks_mut(groups.group_ranks());
        let load = |(group, (tracks, slice)): (usize, (&mut [Track], &Slice))| {
            let slice = slice.decode(tracks.len())?;
            let ranks = groups.ranks(group as u32);
            for (at, (rank, track)) in ranks.clone().zip(&mut *tracks).enumerate() {
                let (shard, place) = self.places[rank as usize];
                match &state {
                    State::Fresh => deal::begin(recipe, &slice, (rank, at), track)?,
                    State::Open | State::Rest => {}
                    State::Cut(cut) => cut.resume(
                        rank,
                        (shard.index(), place as usize),
                        slice.times.head(at),
                        track,
                    ),
                }
            }
            for own in slice.lingering.iter().filter(|own| ranks.contains(&own.rank)) {
                if !expected.is_empty() && !matches!(state, State::Cut(_)) {
                    expected.supply(recipe, own, &mut tracks[(own.rank - ranks.start) as usize])?;
                }
            }
            let seekers = deal::deal(recipe, &slice, (ranks, tracks), stays_open)?;
            if let (State::Fresh, Some(before)) = (&state, window.checked_sub(1)) {
                let start_ns = recipe.boundaries[before as usize].time_ns;
                tracks
                    .iter_mut()
                    .for_each(|track| track.blind_until_ns = track.blind_until_ns(start_ns));
            }
            Ok(seekers)
        };
        tracks.zip(slices).enumerate().map(load).collect()
    }

    /// Gives every half its partner, if that is in the window.
    fn link(&self, seekers: Vec<Vec<Seeker>>) -> Result<Collectives, BuildError> {
        let (recipe, tracks) = (&*self.recipe, &self.tracks);
        seekers.into_par_iter().for_each(|seekers| link_far(tracks, &seekers));
        let shards = recipe.plan.shards.par_iter().enumerate();
        let shares =
            shards.map(|(id, shard)| collectives::in_shard(recipe, tracks, id as u32, shard));
        Collectives::gather(recipe, tracks, shares.collect())
    }
}
