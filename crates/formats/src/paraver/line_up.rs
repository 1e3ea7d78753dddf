//! Finds from their times which collectives of two members are the same, in a trace that lacks its start.

/// A member is looked for up to so many collectives ahead of another.
const MOST_LEAD: isize = 64;
/// The clocks of two nodes may differ by one part in so many of the time between two collectives.
const CLOCK_PARTS: i64 = 100;
/// They may drift apart by one part in so many.
const DRIFT_PARTS: i64 = 100_000;

/// Whom a call must wait for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Awaits {
    All,
    Root,
    /// The members before it, as in a scan.
    Earlier,
    Nobody,
}

#[derive(Clone, Copy)]
pub(super) struct Timed {
    /// The key of its label.
    pub function: u64,
    pub start_ns: i64,
    pub end_ns: i64,
    pub is_root: bool,
    /// Whether it may have data for others.
    pub gives: bool,
    pub awaits: Awaits,
}

impl Timed {
    /// How long it ends before a call that it must wait for begins.
    fn too_early_ns(&self, other: &Self, other_is_earlier: bool) -> Option<i64> {
        let waits = match self.awaits {
            Awaits::All => other.gives,
            Awaits::Root => other.is_root,
            Awaits::Earlier => other_is_earlier,
            Awaits::Nobody => false,
        };
        waits.then_some(other.start_ns - self.end_ns)
    }
}

/// One member's first collectives.
#[derive(Clone, Copy)]
pub(super) struct Member<'a> {
    pub calls: &'a [Timed],
    pub place: usize,
    pub node: u32,
}

/// How well the calls agree if a member has `lead` more of them at the start than the reference.
#[derive(Clone, Copy)]
pub(super) struct Fit {
    pub lead: isize,
    /// Whether the two were ever in one of these collectives together.
    pub has_met: bool,
    mean_gap_ns: i64,
    /// How much the distance between their ends changes from pair to pair, in all. Members leave together.
    wander_ns: i64,
    /// The most by which a call of the member, and one of the reference, ends before one that it waits for begins.
    too_early_ns: [Option<i64>; 2],
}

/// None if the calls are not the same ones.
fn fit(reference: Member, own: Member, lead: isize) -> Option<Fit> {
    let theirs = reference.calls.get((-lead).max(0) as usize..)?;
    let pairs = theirs.iter().zip(own.calls.get(lead.max(0) as usize..)?);
    let count = pairs.len();
    if count == 0 || 2 * count < reference.calls.len().min(own.calls.len()) {
        return None;
    }
    let (mut gaps_ns, mut too_early_ns, mut has_met) = (0, [None; 2], false);
    let apart = || pairs.clone().map(|(their, call)| call.end_ns - their.end_ns);
    let changes =
        apart().zip(apart().skip(1)).map(|(one, next)| one.saturating_sub(next).saturating_abs());
    let wander_ns = changes.fold(0, i64::saturating_add);
    for (their, call) in pairs {
        if their.function != call.function || their.is_root && call.is_root {
            return None;
        }
        let gap_ns = (call.start_ns - their.end_ns).max(their.start_ns - call.end_ns).max(0);
        (gaps_ns, has_met) = (gaps_ns + i128::from(gap_ns), has_met || gap_ns == 0);
        too_early_ns = [
            too_early_ns[0].max(call.too_early_ns(their, reference.place < own.place)),
            too_early_ns[1].max(their.too_early_ns(call, own.place < reference.place)),
        ];
    }
    Some(Fit {
        lead,
        has_met,
        mean_gap_ns: (gaps_ns / count as i128) as i64,
        wander_ns,
        too_early_ns,
    })
}

/// None if the times leave it open.
pub(super) fn line_up(reference: Member, own: Member) -> Option<Fit> {
    let (first, last) = (reference.calls.first()?, reference.calls.last()?);
    let turn_ns = (last.start_ns - first.start_ns) / (reference.calls.len() as i64 - 1).max(1);
    let mut fits =
        Vec::from_iter((-MOST_LEAD..=MOST_LEAD).filter_map(|it| fit(reference, own, it)));
    fits.sort_by_key(|fit| (fit.mean_gap_ns, fit.lead.abs()));
    let clock_ns = if reference.node == own.node { 0 } else { turn_ns / CLOCK_PARTS };
    // Where each waits for the other, one offset of the clocks must make every pair causal.
    let slack_ns = clock_ns + (last.start_ns - first.start_ns) / DRIFT_PARTS;
    let with_offset = |fit: &Fit| {
        let (own_ns, their_ns) = fit.too_early_ns[0].zip(fit.too_early_ns[1])?;
        (own_ns.saturating_add(their_ns) <= slack_ns).then_some((own_ns.max(their_ns).max(0), *fit))
    };
    let mut offsets = Vec::from_iter(fits.iter().filter_map(with_offset));
    let least_ns = offsets.iter().map(|(_, fit)| fit.wander_ns).min().unwrap_or(0);
    offsets.retain(|(_, fit)| fit.wander_ns / 4 <= least_ns.saturating_add(slack_ns));
    offsets.sort_by_key(|&(offset_ns, _)| offset_ns);
    if let Some(&(offset_ns, fit)) = offsets.first() {
        let is_clear = offsets.get(1).is_none_or(|next| offset_ns <= next.0 / 2);
        return is_clear.then_some(Fit { has_met: true, ..fit });
    }
    let is_causal = |fit: &&Fit| fit.too_early_ns.iter().all(|&ns| ns <= Some(clock_ns));
    match (fits.iter().find(is_causal), &fits[..]) {
        // A member that draws away from the others may have been any number of turns ahead.
        (Some(&nearest), _) => (nearest.mean_gap_ns <= turn_ns).then_some(nearest),
        // The clocks differ, but by far less than a turn.
        (None, &[nearest, next, ..]) => {
            (nearest.mean_gap_ns < next.mean_gap_ns / 4).then_some(nearest)
        }
        (None, _) => None,
    }
}
