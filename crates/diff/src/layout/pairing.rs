//! Gives the recordings of a job the same components, in one order.

use itertools::Itertools;
use ripplecast_wire::Talk;

use super::components::{Component, Recording};
use super::ranks::{MOST_COMPONENTS, SHARED};
use super::slow_nodes::Verdict;
use super::times::in_steps_of;
use crate::summary::Steps;

/// Steps that were found are of another loop if they have so many times the pieces of work.
const UNLIKE_PIECES: f64 = 3.;

/// What the recordings leave open about their components.
#[derive(Clone, Debug)]
pub(super) enum Guess {
    /// The first recording's ranks in some teams are taken for so many models, or else for one.
    Teams { teams: Vec<Vec<u32>>, are_models: bool },
    /// A component is paired by its order alone: its first rank in the first recording, and what another calls it.
    Order { rank: u32, trace: String, name: String },
}

/// Gives all recordings the components of the first, in its order.
pub(super) fn agree(all: &mut [Recording]) -> Result<Vec<Guess>, String> {
    let mut guesses = Vec::new();
    if all[1..].iter().all(|other| other.pairs(&all[0]).is_some()) {
        pair(all)?;
        guesses = divide_models(all);
    } else {
        for own in all.iter_mut().flat_map(|own| &mut own.components) {
            own.teams.take_if(|teams| teams.signs.are_nodes);
        }
        if all.iter().map(Recording::most_components).all_equal() {
            all.iter_mut().for_each(|own| own.divide(|_| true));
        }
    }
    guesses.extend(pair(all)?);
    let (first, others) = all.split_first_mut().expect("there are recordings");
    others.iter_mut().try_for_each(|other| other.take_steps_of(first))?;
    for at in 0..all[0].components.len() {
        let each = all.iter().map(|own| &own.components[at]).collect_vec();
        let verdicts = each.iter().map(|own| Verdict::on(own, &each)).collect_vec();
        all.iter_mut().zip(verdicts).for_each(|(own, new)| own.components[at].verdict = new);
    }
    Ok(guesses)
}

fn pair(all: &mut [Recording]) -> Result<Vec<Guess>, String> {
    let mut guesses = Vec::new();
    let (first, others) = all.split_first_mut().expect("there are recordings");
    for own in others {
        let pairs = own.pairs(first).ok_or_else(|| {
            format!(
                "{} has {}, and {} has {}; give recordings of one job, made with the same tracer. If they \
                 are, mark each model's work with a region of its own",
                first.trace,
                first.in_words(),
                own.trace,
                own.in_words()
            )
        })?;
        own.components = pairs.iter().map(|pair| own.components[pair.0].clone()).collect();
        for (at, name) in own.names().into_iter().enumerate().filter(|own| !pairs[own.0].1) {
            let rank = first.components[at].ranks[0];
            guesses.push(Guess::Order { rank, trace: own.trace.clone(), name });
        }
    }
    Ok(guesses)
}

/// Divides each component whose teams are models. The rows of a grid and groups for output keep to themselves too.
fn divide_models(all: &mut [Recording]) -> Vec<Guess> {
    let (mut guesses, mut divided) = (Vec::new(), Vec::new());
    for at in 0..all[0].components.len() {
        let each = all.iter().map(|own| &own.components[at]).collect_vec();
        let Some(shown) = each.iter().find_map(|own| own.teams.as_ref()) else { continue };
        let count = shown.all.len();
        let teams = each.iter().filter_map(|own| own.teams.as_ref()).collect_vec();
        if all.iter().filter(|own| own.talk != Talk::default()).count() > teams.len()
            || teams.iter().any(|own| own.all.len() != count)
            || teams.iter().all(|own| own.signs.are_nodes)
        {
            continue;
        }
        let sizes = Vec::from_iter(
            teams.iter().map(|own| own.all.iter().map(|team| team.ranks.len()).collect_vec()),
        );
        // Rounding leaves each team of an even division under a rank from its share, and the last makes up for them.
        let rounding = (count - 1) as f64;
        let are_unequal = sizes.iter().any(|own| {
            own.iter().array_combinations().any(|[a, b]| a.abs_diff(*b) as f64 > rounding)
        });
        let change_shares = sizes.iter().array_combinations().any(|[own, other]| {
            let [own_ranks, other_ranks] = [own, other].map(|all| all.iter().sum::<usize>() as f64);
            let apart = |(&a, &b): (&usize, &usize)| a as f64 / own_ranks - b as f64 / other_ranks;
            let most = own.iter().zip(other).map(|pair| apart(pair).abs()).fold(0., f64::max);
            most * own_ranks.min(other_ranks) > if own_ranks == other_ranks { 0. } else { rounding }
        });
        // Where the longer team lies on whole nodes in only some recordings, those were slow.
        let differing =
            each.iter().filter(|own| own.teams.as_ref().is_some_and(|it| it.signs.differ_in_time));
        let differing = differing.collect_vec();
        let differ =
            differing.len() == teams.len() || differing.iter().any(|own| own.slow.is_none());
        let is_sure = teams.iter().any(|own| own.signs.have_regions)
            || !differing.is_empty() && change_shares;
        let may_be_rows = sizes.iter().all(|own| own.iter().all_equal())
            && teams.iter().any(|own| own.signs.have_messages);
        let are_likely = match teams.iter().any(|own| own.signs.are_enclosed) {
            true => are_unequal && differ,
            false => are_unequal || differ && !may_be_rows,
        };
        let has_room = all[0].components.len() + divided.len() + count - 1 <= MOST_COMPONENTS;
        let are_models = (is_sure || are_likely) && teams.len() == all.len() && has_room;
        divided.extend(std::iter::repeat_n(at, if are_models { count - 1 } else { 0 }));
        if !(is_sure && are_models) && each[0].teams.is_some() {
            let teams = shown.all.iter().map(|team| team.ranks.clone()).collect();
            guesses.push(Guess::Teams { teams, are_models });
        }
    }
    all.iter_mut().for_each(|own| own.divide(|at| divided.contains(&at)));
    guesses
}

impl Recording {
    fn most_components(&self) -> usize {
        let each = self.components.iter();
        let count = each.map(|own| own.teams.as_ref().map_or(1, |teams| teams.all.len())).sum();
        if count > MOST_COMPONENTS { self.components.len() } else { count }
    }

    /// Replaces the components at some places by their teams.
    fn divide(&mut self, is_divided: impl Fn(usize) -> bool) {
        let each = std::mem::take(&mut self.components).into_iter().enumerate();
        let each = each.flat_map(|(at, mut own)| match own.teams.take() {
            Some(teams) if is_divided(at) => teams.all,
            _ => vec![own],
        });
        self.components = each.sorted_by_key(|own| own.ranks[0]).collect();
    }

    /// For each component of the `first` recording, the place of its own, and whether their regions pair them.
    fn pairs(&self, first: &Self) -> Option<Vec<(usize, bool)>> {
        let mut left = Vec::from_iter(0..self.components.len());
        let alike = Vec::from_iter(first.components.iter().map(|wanted| {
            let likeness = left.iter().map(|&at| self.components[at].likeness(wanted)).enumerate();
            // Members of an ensemble are all alike, and go by their order.
            let best = likeness.rev().max_by_key(|it| (it.1 * 10.).round() as u32);
            best.filter(|it| it.1 >= SHARED).map(|it| left.remove(it.0))
        }));
        let unpaired = alike.iter().filter(|own| own.is_none()).count();
        if left.len() != unpaired || unpaired == alike.len() {
            return None;
        }
        // On few ranks a model skips calls, and the recorder names work after the next call.
        let may_be = |own: &Component, wanted: &Component| {
            let has =
                |path| first.components.iter().filter(move |it| it.profile.contains_key(path));
            let is_wanted = |path| wanted.profile.contains_key(path) && has(path).count() == 1;
            own.ranks.len().min(wanted.ranks.len()) == 1 || own.profile.keys().any(is_wanted)
        };
        let mut left = left.into_iter();
        let each = alike.into_iter().zip(&first.components).map(|(paired, wanted)| match paired {
            Some(at) => Some((at, true)),
            None => left.next().filter(|&at| may_be(&self.components[at], wanted)).zip(Some(false)),
        });
        each.collect()
    }

    /// Makes its length that of as many steps as the `first` recording has.
    fn take_steps_of(&mut self, first: &Self) -> Result<(), String> {
        let both = || self.components.iter().zip(&first.components);
        let is_unlike = |(own, wanted): (&Component, &Component)| {
            let ratio = wanted.steps_ns.len() as f64 / own.steps_ns.len() as f64;
            let pieces = (ratio * own.pieces + 1.) / (wanted.pieces + 1.);
            own.steps_ns.is_empty() != wanted.steps_ns.is_empty()
                || [self.steps, first.steps].contains(&Steps::Found)
                    && !own.steps_ns.is_empty()
                    && pieces.max(1. / pieces) >= UNLIKE_PIECES
        };
        if both().any(is_unlike) {
            return Err(format!(
                "the steps of {} and {} are of different loops; give both the same with `ripplecast restep TRACE \
                 --name NAME` and --step-count or --step-region",
                first.trace, self.trace
            ));
        }
        if let Some((own, wanted)) = both().find(|pair| !pair.0.steps_ns.is_empty()) {
            let own_ns: f64 = in_steps_of(&wanted.steps_ns, &own.steps_ns).iter().flatten().sum();
            self.total_ns = first.total_ns + (own_ns - wanted.steps_ns.iter().sum::<f64>()) as i64;
        }
        Ok(())
    }
}
