//! Short collectives in which members with no share take less part, by rounds that were measured.
//!
//! Only members that came before a call's end count, so its edges are the same wherever windows end.

use ripplecast_tile::Link;
use ripplecast_trace::{Collective, Op};

use super::Matched;
use super::collectives::{Entry, Instance};
use super::ties::Firmness;
use super::track::{Half, Standing};
use super::wait::{Edges, Source, Wait, is_far_over};
use crate::Recipe;
use crate::habits::Call;
use crate::read::Role;

/// A member's entry, and whether MPI demands the wait for it.
type Cause = (Source, Entry, bool);

impl Half {
    /// As [`crate::habits::Habits::funnels_below`].
    pub(super) fn funnels_below(&self, recipe: &Recipe) -> u64 {
        let call =
            (self.role == Role::Collective(Collective::Allgather)).then(|| self.call_in(recipe));
        // One that counts as empty was seen to hold nobody.
        let call = call.flatten().filter(|_| self.standing == Standing::Plain);
        call.map_or(0, |call| recipe.habits.funnels_below(call))
    }
}

impl Matched<'_> {
    /// Whether a half's allgather may go through rank 0, and do without some member.
    pub(super) fn may_funnel(&self, half: &Half) -> bool {
        let has_empty = |number: usize| {
            let instance = &self.collectives.all[number];
            let mut members = self.collectives.members(instance);
            !instance.is_whole() || members.any(|it| it.half(self.tracks).bytes == 0)
        };
        half.bytes < half.funnels_below(self.recipe) && half.partner().is_some_and(has_empty)
    }
}

impl Wait<'_> {
    /// What a half waits for, if it is in such a collective.
    pub(super) fn few_causes(&self, instance: &Instance, half: &Half) -> Option<Vec<Cause>> {
        let came = |rank: u32| {
            let member = self.window.collectives.member(instance, rank)?;
            let own = member.half(self.window.tracks);
            (own.start_ns < self.call.end_ns)
                .then_some((Source::Half(rank, member.half as usize), own))
        };
        let all = || (0..instance.group.members).filter_map(came);
        let bytes = || all().fold(0, |bytes: u64, it| bytes.saturating_add(it.1.bytes));
        if self.window.may_funnel(half) {
            let is_funnelled = (1..half.funnels_below(self.window.recipe)).contains(&bytes())
                && all().all(|it| it.1.standing == Standing::Plain);
            let givers = all().filter(|it| it.1.bytes > 0);
            let awaited = givers.chain(came(0).filter(|first| first.1.bytes == 0));
            let causes = awaited.map(|(source, own)| (source, own.entry(), own.bytes > 0));
            return is_funnelled.then(|| causes.collect());
        }
        (instance.group.kind == Collective::Allreduce && half.gets_nothing()).then_some(())?;
        let has_request = matches!(self.kind.op, Op::Wait | Op::Test);
        let call = Call { has_request, ..self.window.call_of(half)? };
        let halving = self.window.recipe.habits.halving(call, |rank| Some(came(rank)?.1.bytes))?;
        let awaited = halving.awaited(self.rank).filter_map(came);
        (bytes() > 0).then(|| awaited.map(|(source, own)| (source, own.entry(), false)).collect())
    }

    /// Adds those edges, and says whether it did. A wait for any other member refutes them.
    pub(super) fn add_few_causes(
        &mut self,
        edges: &mut impl Edges,
        (instance, half): (&Instance, &Half),
        link: Link,
    ) -> bool {
        let Some(causes) = self.few_causes(instance, half) else { return false };
        let latest_ns = |only_certain: bool| {
            let own = causes.iter().filter(|it| it.2 || !only_certain);
            own.map(|it| it.1.start_ns).fold(self.call.start_ns, i64::max)
        };
        let (data_ns, needed_ns, last_ns) =
            (latest_ns(true), latest_ns(false), instance.last.start_ns);
        self.refused = true;
        if instance.is_whole() && last_ns < self.call.end_ns && is_far_over(last_ns - needed_ns, 0)
        {
            return false;
        }
        if is_far_over(needed_ns - data_ns, 0) {
            self.for_nothing_ns = needed_ns - data_ns;
        }
        for (source, entry, is_certain) in causes {
            let doubt = (!is_certain).then_some(source);
            self.doubtful_edge(edges, (source, doubt), entry, link, Firmness::Likely);
        }
        true
    }
}
