//! Tells by the ends of receives which sends they were waiting for, whatever the clocks say.
//!
//! A receive that waits ends a steady time from its send, however long it has waited. An offset of
//! the clocks changes that time and not its steadiness, and pairing it with another send does.

/// A send or a receive.
#[derive(Clone, Copy)]
pub(super) struct Timed {
    pub start_ns: i64,
    /// When it was complete, if that shows that the other side had started.
    pub end_ns: Option<i64>,
    /// The length of the call that completed it.
    pub call_ns: i64,
}

/// A channel's first sends and receives.
pub(super) type Channel<'a> = (&'a [Timed], &'a [Timed]);

const MOST_MESSAGES: usize = 256;
/// A call that waits for several senders ends with the latest, so only one flight in so many, the
/// quickest, need be steady.
const ONE_IN: usize = 8;
const LEAST_MESSAGES: usize = 6;
/// So many times steadier is no chance.
const STEADIER: u128 = 16;
/// Calls whose lengths differ by less may not have waited.
const WAIT_NS: u128 = 10_000;

fn change(values: impl Iterator<Item = i128>) -> u128 {
    Vec::from_iter(values).windows(2).map(|two| two[0].abs_diff(two[1])).sum()
}

fn flight_ns(send: &Timed, receive: &Timed) -> Option<i128> {
    Some(i128::from(receive.end_ns?) - i128::from(send.start_ns))
}

/// Whether the receives waited for the sends in their own places, and neither for those `shift`
/// places before nor for the messages of one of the receiver's `other` channels.
pub(super) fn pair_in_place<'a>(
    (sends, receives): Channel<'a>,
    shift: usize,
    mut others: impl Iterator<Item = Channel<'a>>,
) -> bool {
    let flight = |at: usize, back: usize| flight_ns(&sends[at - back], &receives[at]);
    let places = (shift..sends.len().min(receives.len())).take(MOST_MESSAGES);
    let mut places = Vec::from_iter(places.filter(|&at| receives[at].end_ns.is_some()));
    if places.len() < LEAST_MESSAGES {
        return false;
    }
    places.sort_by_key(|&at| flight(at, 0));
    places.truncate(LEAST_MESSAGES.max(places.len() / ONE_IN));
    places.sort_unstable();

    let [own, shifted] =
        [0, shift].map(|by| change(places.iter().filter_map(|&at| flight(at, by))));
    let waits = change(places.iter().map(|&at| receives[at].call_ns.into()));
    let explains = |(other_sends, other_receives): Channel| {
        let flight = |&at: &usize| {
            let mut pairs = other_sends.iter().zip(other_receives).take(4 * MOST_MESSAGES);
            pairs.find(|it| it.1.end_ns == receives[at].end_ns).and_then(|it| flight_ns(it.0, it.1))
        };
        let flights: Option<Vec<_>> = places.iter().map(flight).collect();
        flights.is_some_and(|flights| STEADIER * change(flights.into_iter()) < waits)
    };
    waits > WAIT_NS * places.len() as u128
        && STEADIER * own < waits.min(shifted)
        && !others.any(explains)
}
