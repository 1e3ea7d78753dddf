//! Finds from their times which collectives of two members are the same, in a trace that lacks its start.

/// A member is looked for up to so many collectives ahead of another.
const MOST_LEAD: isize = 64;
/// The clocks of two nodes may differ by one part in so many of the time between two collectives.
const CLOCK_PARTS: i64 = 100;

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
    fn too_early_ns(&self, other: &Self, other_is_earlier: bool) -> i64 {
        let waits = match self.awaits {
            Awaits::All => other.gives,
            Awaits::Root => other.is_root,
            Awaits::Earlier => other_is_earlier,
            Awaits::Nobody => false,
        };
        if waits { other.start_ns - self.end_ns } else { 0 }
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
    too_early_ns: i64,
}

/// None if the calls are not the same ones.
fn fit(reference: Member, own: Member, lead: isize) -> Option<Fit> {
    let theirs = reference.calls.get((-lead).max(0) as usize..)?;
    let pairs = theirs.iter().zip(own.calls.get(lead.max(0) as usize..)?);
    let count = pairs.len();
    if count == 0 || 2 * count < reference.calls.len().min(own.calls.len()) {
        return None;
    }
    let (mut gaps_ns, mut too_early_ns, mut has_met) = (0, 0, false);
    for (their, call) in pairs {
        if their.function != call.function || their.is_root && call.is_root {
            return None;
        }
        let gap_ns = (call.start_ns - their.end_ns).max(their.start_ns - call.end_ns).max(0);
        (gaps_ns, has_met) = (gaps_ns + i128::from(gap_ns), has_met || gap_ns == 0);
        too_early_ns = too_early_ns
            .max(call.too_early_ns(their, reference.place < own.place))
            .max(their.too_early_ns(call, own.place < reference.place));
    }
    Some(Fit { lead, has_met, mean_gap_ns: (gaps_ns / count as i128) as i64, too_early_ns })
}

/// None if the times leave it open.
pub(super) fn line_up(reference: Member, own: Member) -> Option<Fit> {
    let (first, last) = (reference.calls.first()?, reference.calls.last()?);
    let turn_ns = (last.start_ns - first.start_ns) / (reference.calls.len() as i64 - 1).max(1);
    let mut fits =
        Vec::from_iter((-MOST_LEAD..=MOST_LEAD).filter_map(|it| fit(reference, own, it)));
    fits.sort_by_key(|fit| (fit.mean_gap_ns, fit.lead.abs()));
    let clock_ns = if reference.node == own.node { 0 } else { turn_ns / CLOCK_PARTS };
    match (fits.iter().find(|fit| fit.too_early_ns <= clock_ns), &fits[..]) {
        // A member that draws away from the others may have been any number of turns ahead.
        (Some(&nearest), _) => (nearest.mean_gap_ns <= turn_ns).then_some(nearest),
        // The clocks differ, but by far less than a turn.
        (None, &[nearest, next, ..]) => {
            (nearest.mean_gap_ns < next.mean_gap_ns / 4).then_some(nearest)
        }
        (None, _) => None,
    }
}
