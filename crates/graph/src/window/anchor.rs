//! Gives each call its edges and its residual, so that replaying them gives back its recorded end.
//!
//! An edge costs what the model says, capped at what the trace allows. The residual is the rest.
//! A call is anchored once, which also notes how the [ends](super::ends) of a range differ in it.

use ripplecast_tile::{End, Group, Link, LinkKind};
use ripplecast_trace::{Collective, DeviceTie, DeviceWork, Op};

use super::Matched;
use super::actions::Linked;
use super::call::{BLIND_WAIT_NS, Call, Kind};
use super::collectives::Entry;
use super::draft::{Draft, Edge};
use super::emit::{Layout, Slot};
use super::held::Lag;
use super::prices::{Certainty, LEAST_DOUBT_NS, Price, Prices, Terms};
use super::readings::{Flight, Reading, usual_excess_ns};
use super::ties::{Bans, Firmness, Tie};
use super::track::{Half, Standing, Track};
use super::wait::{Edges, Source, Wait, is_far_over};
use crate::habits::TELLING_NS;
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;

/// An edge that has no cost yet.
#[derive(Clone, Copy)]
struct Cause {
    slot: Slot,
    start_ns: i64,
    price: Price,
}

impl Cause {
    /// With its cost in the model, as far as that lets it take effect by `latest_ns`.
    #[inline(always)]
    fn edge(self, latest_ns: i64) -> Edge {
        let cost_ns = self.price.model_ns.min(latest_ns - self.start_ns);
        Edge { slot: self.slot, link: self.price.link, cost_ns }
    }
}

/// The call that is being anchored.
#[derive(Default)]
struct Current {
    index: usize,
    first_edge: usize,
    end_ns: i64,
    /// The earliest end that its start and its edges so far allow, and that its certain edges do.
    ready_ns: i64,
    certain_ns: i64,
    /// How many of its edges the low end lacks.
    doubted: usize,
    /// The start of the latest that is only likely. The low end can keep it, unless it is idle there.
    latest_doubted: Option<(i64, Option<Cause>)>,
    possible: Vec<Cause>,
    /// When the cause of each of its edges started.
    starts_ns: Vec<i64>,
    /// Whether any of those may have cost much more or less, had the call not waited for it.
    may_hide: bool,
    /// The cost of the dearest in the model.
    dearest_ns: i64,
    /// Whether it took much longer than its transfers.
    is_slow: bool,
    /// If so, whether any of its messages has an end on a slow node.
    has_slow_node: bool,
}

impl Current {
    #[inline(always)]
    fn begin(&mut self, index: usize, call: &Call, draft: &Draft) {
        (self.index, self.first_edge, self.end_ns) = (index, draft.edge_slot.len(), call.end_ns);
        (self.ready_ns, self.certain_ns) = (call.start_ns, call.start_ns);
        (self.doubted, self.latest_doubted) = (0, None);
        (self.may_hide, self.dearest_ns) = (false, 0);
        self.possible.clear();
        self.starts_ns.clear();
    }

    #[inline(always)]
    fn add(&mut self, cause: Cause, certainty: Certainty, draft: &mut Draft) {
        if certainty == Certainty::Possible {
            return self.possible.push(cause);
        }
        self.add_likeliest(cause, certainty == Certainty::Certain, draft);
        if certainty == Certainty::Likely {
            self.doubt(cause.start_ns, Some(cause));
        }
    }

    #[inline(always)]
    fn add_likeliest(&mut self, cause: Cause, is_certain: bool, draft: &mut Draft) {
        let edge = cause.edge(self.end_ns);
        self.ready_ns = self.ready_ns.max(cause.start_ns + edge.cost_ns);
        if is_certain {
            self.certain_ns = self.certain_ns.max(cause.start_ns + edge.cost_ns);
        } else {
            draft.ends[End::Low as usize].dropped.push(draft.edge_slot.len() as u32);
            self.doubted += 1;
        }
        self.may_hide |= cause.price.may_be_hidden;
        self.dearest_ns = self.dearest_ns.max(cause.price.model_ns);
        self.starts_ns.push(cause.start_ns);
        draft.push_edge(edge);
    }

    /// The latest of its edges that are only likely, if the call was seen to wait for it.
    #[inline]
    fn awaited(&self) -> Option<Flight> {
        let (start_ns, cause) = self.latest_doubted?;
        let cause = cause.filter(|_| start_ns >= self.certain_ns + TELLING_NS)?;
        Some(Flight { edge: cause.edge(self.end_ns), start_ns })
    }

    #[inline(always)]
    fn doubt(&mut self, start_ns: i64, cause: Option<Cause>) {
        if self.latest_doubted.is_none_or(|(latest_ns, _)| start_ns >= latest_ns) {
            self.latest_doubted = Some((start_ns, cause));
        }
    }
}

/// What a call waits for in files.
#[derive(Clone, Copy, Default)]
struct Files {
    /// The first post of the file requests that it ends, unless it makes that itself.
    post: Option<Cause>,
    /// Whether it ends messages too.
    are_beside_messages: bool,
}

/// Anchors the calls of one rank.
pub(super) struct Anchor<'a> {
    window: &'a Matched<'a>,
    layout: &'a Layout,
    bans: &'a Bans,
    pub draft: &'a mut Draft,
    prices: &'a mut Prices,
    rank: u32,
    track: &'a Track,
    first_entry: usize,
    /// Whether to give up on a call that ends before its causes.
    checks: bool,
    current: Current,
    /// The rank's latest call with a tie, until the one after it has been looked at.
    tied: Option<usize>,
}

impl<'a> Anchor<'a> {
    pub fn new(
        (window, layout, bans): (&'a Matched<'a>, &'a Layout, &'a Bans),
        (draft, prices): (&'a mut Draft, &'a mut Prices),
        (rank, first_entry): (u32, usize),
        checks: bool,
    ) -> Self {
        let (track, current, tied) = (&window.tracks[rank as usize], Current::default(), None);
        Self {
            window,
            layout,
            bans,
            draft,
            prices,
            rank,
            track,
            first_entry,
            checks,
            current,
            tied,
        }
    }

    /// Notes that the call at `index` ends at the instant which `cause` holds, and depends on it.
    #[cold]
    fn tie(&mut self, index: usize, cause: Slot, firmness: Firmness) {
        let (rank, end_ns) = (self.rank, self.track.calls[index].end_ns);
        if self.track.calls.get(index + 1).is_some_and(|next| next.start_ns == end_ns) {
            let next = self.layout.call(rank, index + 1);
            self.draft.ties.push(Tie { rank, index, next, cause, firmness });
            self.tied = Some(index);
        }
    }

    /// A call before `end` that ends in the instant of the tie before it is tied to its own start.
    #[inline(always)]
    pub fn follow_ties(&mut self, end: usize) {
        while let Some(before) = self.tied.take_if(|before| *before + 1 < end) {
            if self.track.calls[before + 1].end_ns == self.track.calls[before].end_ns {
                self.tie(before + 1, self.layout.call(self.rank, before + 1), Firmness::Certain);
            }
        }
    }

    /// Adds the edges into a call that is more than work, and gives its residual.
    #[inline(always)]
    pub fn close(
        &mut self,
        index: usize,
        (call, kind): (&Call, &Kind),
        first_close: usize,
    ) -> Option<(i64, Linked)> {
        self.current.begin(index, call, self.draft);
        if let Some(work) = kind.device {
            return Some(self.close_device_work(work, (call, kind), first_close));
        }
        let unlinked = match self.close_plainly((call, kind), first_close, 0) {
            Some((latest_ns, hop_ns)) => {
                if is_far_over(call.end_ns - self.current.ready_ns, hop_ns) {
                    self.explain_excess(first_close, (latest_ns, hop_ns));
                }
                false
            }
            None => self.close_otherwise(index, first_close)?,
        };
        let is_of_files = kind.file.is_some() || kind.op.is_file_call();
        let files =
            if is_of_files { self.close_files(kind, first_close) } else { Files::default() };
        let edges = self.draft.edge_slot.len() - self.current.first_edge;
        // A blocking collective waits for all of its own transfers.
        self.current.may_hide &= !matches!(kind.op, Op::Collective(_));
        self.current.is_slow = call.end_ns - self.current.ready_ns
            > usual_excess_ns(self.current.dearest_ns)
            && (kind.transfers() || matches!(kind.op, Op::Named(_)) && !is_of_files)
            && kind.idle_ns.is_none();
        self.current.has_slow_node =
            self.current.is_slow && self.meets_slow_node(kind, first_close);
        let has_open_costs = self.current.may_hide || self.current.is_slow || is_of_files;
        self.draft.rests_on_times |= self.current.may_hide;
        if self.draft.notes(End::Low, self.layout.making) {
            if has_open_costs && kind.idle_ns.is_none() {
                self.read_anew(End::Low, files);
            } else if self.current.doubted > 0 || kind.idle_ns.is_some() {
                self.note_low_end(edges);
            }
        }
        if self.draft.notes(End::High, self.layout.making) {
            if kind.is_heard {
                self.note_unawaited((call, kind), edges);
            } else if has_open_costs && !kind.may_be_work {
                self.read_anew(End::High, files);
            } else if !self.current.possible.is_empty() || kind.may_be_work {
                self.note_high_end((call, kind), edges);
            }
        }
        Some((
            call.end_ns - self.current.ready_ns,
            Linked { edges: edges as u32, unlinked, completes: 0 },
        ))
    }

    /// A wait for a GPU counts as compute, so that its stalls are the rank's. It begins only once the device has done
    /// what it had done by then. At the low end it takes no time, and ends once the device has done all.
    #[cold]
    fn close_device_work(
        &mut self,
        work: DeviceWork,
        (call, kind): (&Call, &Kind),
        first_close: usize,
    ) -> (i64, Linked) {
        let Self { window, layout, rank, track, .. } = *self;
        let link = self.prices.of(window, Link::new(LinkKind::File, false, 0)).link;
        let launch =
            track.closed_half(first_close).filter(|&at| track.halves[at].start_ns < call.start_ns);
        let edge = launch.map(|at| {
            let since_ns = call.start_ns - track.halves[at].start_ns;
            let cost_ns = work.busy_ns.min(since_ns as u64) as i64;
            (Edge { slot: layout.half(rank, track, at), link, cost_ns }, since_ns - cost_ns)
        });
        let (first_edge, length_ns) = (self.current.first_edge, call.end_ns - call.start_ns);
        self.draft.rests_on_times = true;
        let entry = self.first_entry + self.current.index;
        match (work.tie, edge.filter(|_| work.busy_ns > 0), kind.idle_ns) {
            (DeviceTie::Begins, Some((edge, _)), _) => self.draft.push_edge(edge),
            (DeviceTie::Likely, Some((edge, _)), _) => {
                self.draft.push_edge(edge);
                let low = &mut self.draft.ends[End::Low as usize];
                low.dropped.push(first_edge as u32);
                low.set_entry(entry, 0, length_ns);
            }
            (DeviceTie::Possible, Some((edge, _)), _) => {
                let high = &mut self.draft.ends[End::High as usize];
                high.add_edge(first_edge, edge);
                high.set_entry(entry, 1, length_ns);
            }
            (_, edge, Some(idle_ns)) => {
                let low = &mut self.draft.ends[End::Low as usize];
                edge.inspect(|&(edge, _)| low.add_edge(first_edge, edge));
                let left_ns = edge.map_or(idle_ns, |(_, left_ns)| left_ns.min(idle_ns));
                low.set_entry(entry, edge.iter().len(), length_ns + left_ns);
            }
            _ => {}
        }
        (
            length_ns,
            Linked { edges: (self.draft.edge_slot.len() - first_edge) as u32, ..Linked::default() },
        )
    }

    /// Says whether the call may lack an edge.
    #[inline(never)]
    fn close_otherwise(&mut self, index: usize, first_close: usize) -> Option<bool> {
        let (call, kind) = (&self.track.calls[index], self.track.kind(index));
        if !kind.may_wait(call) {
            if kind.op == Op::Wait {
                self.count_if_blind(index);
            }
            return Some(true);
        }
        self.begin_again(index);
        self.current.certain_ns -= kind.idle_ns.unwrap_or(0);
        let (window, banned) = (self.window, self.bans.of(self.rank, index));
        let wait = Wait::new(window, self.rank, index, first_close, banned);
        let is_in_time = |half| window.is_in_time(self.rank, half, call.end_ns);
        let lacks_edge =
            (!self.checks || wait.closed().all(is_in_time)).then(|| self.wait(wait))?;
        let has_no_cause = kind.precedes_callback && self.current.starts_ns.is_empty();
        Some(lacks_edge || has_no_cause && self.count_if_blind(index))
    }

    /// Takes a wait that has no edge, and says whether it is too long for that.
    fn count_if_blind(&mut self, index: usize) -> bool {
        let call = &self.track.calls[index];
        let running_ns = call.end_ns - call.start_ns - self.track.off_cpu_ns(index);
        if running_ns > BLIND_WAIT_NS {
            self.draft.tally.blind_waits.add(running_ns);
        }
        self.draft.rests_on_times = true;
        running_ns > BLIND_WAIT_NS
    }

    /// Adds the edges that [`Wait::add_edges`] and [`Wait::possible_edges`] would, for the usual call: it
    /// closes only plain messages and collectives, whose causes all start before it ends. Otherwise it
    /// gives up. Gives the `latest_ns` and `hop_ns` of a [`Wait`].
    #[inline(always)]
    fn close_plainly(
        &mut self,
        (call, kind): (&Call, &Kind),
        first_close: usize,
        queued_bytes: u64,
    ) -> Option<(i64, i64)> {
        let Self { window, layout, rank, track, .. } = *self;
        let Self { draft, prices, current, .. } = self;
        let is_in_doubt = kind.may_be_work || kind.idle_ns.is_some();
        (kind.closes > 0 && !is_in_doubt).then_some(())?;
        let (mut latest_ns, mut hop_ns) = (call.start_ns, 0);
        let is_in_time = |(_, entry): &(Source, Entry)| entry.start_ns < call.end_ns;
        let cause = |(source, Entry { start_ns, .. }), price| Cause {
            slot: layout.slot(window, source),
            start_ns,
            price,
        };
        let is_plain = |half: &Half| {
            half.standing == Standing::Plain
                || half.standing == Standing::Started && !window.recipe.habits.has_moves
        };
        for close in first_close..first_close + kind.closes as usize {
            let Some(index) = track.closed_half(close) else { continue };
            let half = &track.halves[index];
            match half.role {
                Role::Send if window.is_eager(half) && !window.doubts_handshake(half) => continue,
                Role::Send | Role::Recv if window.meets_slow_node(rank, half) => return None,
                Role::Send | Role::Recv => {}
                Role::Collective(pattern) if synchronises(pattern) && is_plain(half) => {
                    let number = half.partner().filter(|_| half.peer != SPARSE)?;
                    let instance = &window.collectives.all[number];
                    (instance.is_whole()
                        && !instance.ends_empty()
                        && !window.is_in_doubt(rank, half)
                        && !window.recipe.habits.may_be_local(pattern, kind.op))
                    .then_some(())?;
                    let last = Some((Source::Last(number), instance.last)).filter(is_in_time)?;
                    let price = prices.of(window, window.collective_link(half, pattern, kind.op));
                    current.add(cause(last, price), Certainty::Certain, draft);
                    latest_ns = latest_ns.max(last.1.start_ns);
                    continue;
                }
                _ => return None,
            }
            let &Terms { certainties: [of_partner, of_own, of_move], prices: mut own, .. } =
                prices.terms(window, half);
            if queued_bytes > 0 {
                for (price, _) in
                    own.iter_mut().zip([of_partner, of_own]).filter(|it| it.1 >= Certainty::Likely)
                {
                    *price = prices.queued(window, *price, queued_bytes);
                }
            }
            let prices = own;
            let is_awaited = of_partner >= Certainty::Likely;
            draft.rests_on_times |=
                of_partner != Certainty::Certain || of_move != Certainty::RuledOut;
            match half.cause().filter(is_in_time) {
                None if is_awaited => return None,
                None => continue,
                Some(post) => {
                    current.add(cause(post, prices[0]), of_partner, draft);
                    if is_awaited {
                        latest_ns = latest_ns.max(post.1.start_ns);
                        hop_ns = hop_ns.max(prices[0].model_ns);
                    }
                }
            }
            if of_own != Certainty::RuledOut {
                let (slot, start_ns) = (layout.half(rank, track, index), half.start_ns);
                (start_ns < call.end_ns).then_some(())?;
                current.add(Cause { slot, start_ns, price: prices[1] }, of_own, draft);
            }
            if of_move != Certainty::RuledOut
                && half.peer != rank
                && let Some(moved) = window.move_of(half.peer, half.partner()?).filter(is_in_time)
            {
                (!moved.1.is_idle).then_some(())?;
                current.add(cause(moved, prices[2]), of_move, draft);
                if of_move >= Certainty::Likely {
                    latest_ns = latest_ns.max(moved.1.start_ns);
                }
            }
        }
        Some((latest_ns, hop_ns))
    }

    /// Takes a usual call that its edges leave far over its cost.
    #[inline(never)]
    fn explain_excess(&mut self, first_close: usize, (latest_ns, hop_ns): (i64, i64)) {
        let (window, Current { index, ready_ns, .. }) = (self.window, &self.current);
        let mut wait =
            Wait::new(window, self.rank, *index, first_close, self.bans.of(self.rank, *index));
        (wait.ready_ns, wait.latest_ns, wait.hop_ns) = (*ready_ns, latest_ns, hop_ns);
        if let queued_bytes @ 1.. = wait.excess_as_queued_bytes() {
            self.begin_again(wait.index);
            let closed = self.close_plainly((wait.call, wait.kind), first_close, queued_bytes);
            let (_, hop_ns) = closed.expect("it is as usual as before");
            let queued_ns = window.network.off_node.transfer_ns(queued_bytes);
            (wait.ready_ns, wait.hop_ns) = (self.current.ready_ns, (hop_ns - queued_ns).max(0));
        }
        self.draft.rests_on_times = true;
        self.add_holder(&mut wait);
    }

    /// Takes back the edges of the call at `index`.
    fn begin_again(&mut self, index: usize) {
        self.draft.keep_edges(self.current.first_edge);
        self.current.begin(index, &self.track.calls[index], self.draft);
    }

    /// Adds the edges into any call, and says whether it may lack one.
    fn wait(&mut self, mut wait: Wait) -> bool {
        wait.add_edges(self);
        self.draft.rests_on_times |= wait.refused || wait.dropped > 0 || wait.is_far_over();
        if wait.for_nothing_ns > 0 {
            self.draft.tally.held_for_nothing.add(wait.for_nothing_ns);
        }
        self.draft.tally.dropped += wait.dropped;
        if wait.closed().any(|half| wait.window.is_in_doubt(wait.rank, half)) {
            self.draft.rests_on_times = true;
            wait.possible_edges(&mut |source, entry, link| {
                let cause = self.cause(source, entry, link);
                self.current.possible.push(cause);
            });
        }
        self.add_holder(&mut wait);
        wait.lacks_partner || wait.dropped > 0 && wait.is_far_over()
    }

    /// Adds the edge from a partner that [held](super::held) the call, and counts what is still unexplained.
    fn add_holder(&mut self, wait: &mut Wait) {
        let (mut possible, off_cpu_ns) = (wait.holder(), self.track.off_cpu_ns(wait.index));
        if let Some((suspect, source)) =
            possible.take_if(|(it, _)| it.lag == Lag::Short && it.explains_ns >= off_cpu_ns / 2)
        {
            let is_empty = |half: &Half| {
                half.standing == Standing::Empty
                    && half.role != Role::Collective(Collective::Gather)
                    || half.role.is_of_collective() && half.peer == SPARSE
            };
            if wait.closed().any(is_empty) {
                self.draft.tally.held_for_nothing.add(suspect.explains_ns);
            }
            wait.edge(self, source, suspect.entry, suspect.link, Firmness::Guessed);
            self.draft.tally.held += 1;
        }
        if let Some((it, source)) = possible.filter(|(it, _)| it.entry.start_ns < wait.call.end_ns)
        {
            let cause = self.cause(source, it.entry, it.link);
            self.current.possible.insert(0, cause);
        }
        let (tally, kind, residual_ns) = (&mut self.draft.tally, wait.kind, wait.excess_ns());
        if kind.transfers() && wait.is_far_over() && off_cpu_ns < residual_ns / 2 {
            tally.unexplained += 1;
            *tally.unexplained_ns.entry((kind.region, kind.op)).or_default() += residual_ns as u128;
        }
    }

    fn meets_slow_node(&self, kind: &Kind, first_close: usize) -> bool {
        let Self { window, rank, track, .. } = *self;
        let closes = first_close..first_close + kind.closes as usize;
        let mut halves = closes.filter_map(|close| track.closed_half(close));
        halves.any(|half| window.meets_slow_node(rank, &track.halves[half]))
    }

    /// Adds the edge from the post of a file request that tests found unfinished. It lasts until the last of those.
    #[cold]
    fn close_files(&mut self, kind: &Kind, first_close: usize) -> Files {
        let Self { window, layout, rank, track, .. } = *self;
        let call = &track.calls[self.current.index];
        let closes = first_close..first_close + kind.closes as usize;
        let closed = closes.filter_map(|close| track.closed_half(close));
        let is_message = |half: &Half| half.role != Role::Void && !half.role.is_of_collective();
        let has_messages = closed.clone().any(|at| is_message(&track.halves[at]));
        let are_beside_messages = has_messages || !kind.op.is_file_call();
        let posts = closed.filter(|&at| {
            let half = &track.halves[at];
            let is_of_file = half.role == Role::Void || !are_beside_messages;
            kind.file.is_some() && is_of_file && half.start_ns < call.start_ns
        });
        let price = self.prices.of(window, Link::new(LinkKind::File, false, 0));
        let cause = |at: usize| Cause {
            slot: layout.half(rank, track, at),
            start_ns: track.halves[at].start_ns,
            price,
        };
        // Tests do not say which request was unfinished, so the latest asks least of the trace.
        if let Some(tested_ns) = kind.file.and_then(|file| file.since_test_ns)
            && let Some(post) = posts.clone().max().map(cause)
        {
            let model_ns = (call.start_ns - tested_ns - post.start_ns).max(0);
            let post = Cause { price: Price { model_ns, ..price }, ..post };
            self.current.add_likeliest(post, false, self.draft);
        }
        self.draft.rests_on_times |= kind.file.is_some() || are_beside_messages;
        Files { post: posts.min().map(cause), are_beside_messages }
    }

    /// Notes an end's edges for a call whose costs are open too.
    #[inline(never)]
    fn read_anew(&mut self, end: End, files: Files) {
        let Self { window, layout, rank, track, first_entry, .. } = *self;
        let Self { draft, prices, current, .. } = self;
        let Current { index, first_edge, end_ns, ready_ns, .. } = *current;
        let (start_ns, after) = (track.calls[index].start_ns, draft.edge_slot.len());
        let dropped = &mut draft.ends[end as usize].dropped;
        let doubted = dropped.split_off(dropped.partition_point(|&at| (at as usize) < first_edge));
        let kept = (first_edge..after).zip(&current.starts_ns);
        let kept = kept.filter(|&(at, _)| doubted.binary_search(&(at as u32)).is_err());
        let flights = kept.map(|(at, &start_ns)| Flight { edge: draft.edge(at), start_ns });
        let running_ns = end_ns - track.off_cpu_ns(index).min(end_ns - ready_ns);
        let mut reading = Reading { flights: flights.collect(), start_ns, end_ns: running_ns };
        let until = |cause: Cause, arrival_ns: i64| {
            let (cost_ns, start_ns) = (arrival_ns - cause.start_ns, cause.start_ns);
            Flight { edge: Edge { slot: cause.slot, link: cause.price.link, cost_ns }, start_ns }
        };
        match end {
            End::Low => reading.flights.extend(current.awaited()),
            End::High => {
                reading.flights.extend(current.possible.iter().map(|&cause| {
                    until(cause, cause.start_ns + cause.edge(ready_ns).cost_ns.max(0))
                }))
            }
        }
        if !(current.is_slow && reading.blame_transfers(window, prices, current.has_slow_node))
            && current.may_hide
        {
            reading.price_hidden(end, prices);
        }
        // A file's time runs beside the messages and not after them. It may also have run beside the work before.
        let file = match end {
            End::Low if files.are_beside_messages && is_far_over(running_ns - start_ns, 0) => {
                let price = prices.of(window, Link::new(LinkKind::File, false, 0));
                Some(until(Cause { slot: layout.call(rank, index), start_ns, price }, running_ns))
            }
            End::Low => None,
            End::High => {
                (files.post.filter(|post| start_ns - post.start_ns > LEAST_DOUBT_NS)).map(|post| {
                    let most_ns =
                        track.kind(index).most_us.map(|us| post.start_ns + i64::from(us) * 1_000);
                    until(post, reading.latest_arrival_ns().min(most_ns.unwrap_or(i64::MAX)))
                })
            }
        };
        reading.flights.extend(file);
        let edges = reading.flights.iter().map(|flight| flight.edge);
        if edges.clone().eq((first_edge..after).map(|at| draft.edge(at))) {
            return;
        }
        let (changes, entry) = (&mut draft.ends[end as usize], first_entry + index);
        changes.dropped.extend(first_edge as u32..after as u32);
        edges.for_each(|edge| changes.add_edge(after, edge));
        changes.set_entry(entry, reading.flights.len(), end_ns - reading.ready_ns());
        changes.file_calls.extend(file.filter(|_| files.are_beside_messages).map(|_| entry));
    }

    /// Of the call's `edges` that are only likely, it keeps the latest if the call was seen to wait for it.
    #[inline]
    fn note_low_end(&mut self, edges: usize) {
        let Current { index, first_edge, end_ns, mut certain_ns, doubted, .. } = self.current;
        let (low, mut kept) = (&mut self.draft.ends[End::Low as usize], edges - doubted);
        if let Some(Flight { edge, start_ns }) = self.current.awaited() {
            low.add_edge(first_edge + edges, edge);
            (certain_ns, kept) = (start_ns + edge.cost_ns, kept + 1);
        }
        low.set_entry(self.first_entry + index, kept, end_ns - certain_ns);
    }

    /// At the high end a rank works on, whenever its listening thread hears.
    #[cold]
    fn note_unawaited(&mut self, (call, kind): (&Call, &Kind), edges: usize) {
        let (first_edge, entry) = (self.current.first_edge, self.first_entry + self.current.index);
        let high = &mut self.draft.ends[End::High as usize];
        high.dropped.extend(first_edge as u32..(first_edge + edges) as u32);
        high.worked.extend(kind.may_be_work.then_some(entry));
        high.set_entry(entry, 0, call.end_ns - call.start_ns);
    }

    /// Possible edges take only the slack that the likeliest `edges` leave, unless their causes came later still.
    #[inline]
    fn note_high_end(&mut self, (call, kind): (&Call, &Kind), edges: usize) {
        let Current { index, first_edge, end_ns, ready_ns, ref possible, .. } = self.current;
        let (entry, after) = (self.first_entry + index, first_edge + edges);
        let latest_ns = possible.iter().map(|cause| cause.start_ns).fold(ready_ns, i64::max);
        let (mut residual_ns, mut more_ns) = (end_ns - latest_ns, 0);
        if kind.may_be_work {
            // The loop's work comes before its edges, so those take in the residual. They end a loop that is not all work.
            let most_us = kind.most_us.filter(|_| latest_ns > call.start_ns);
            let most_ns = most_us.map_or(i64::MAX, |us| i64::from(us) * 1_000);
            (more_ns, residual_ns) = (residual_ns, most_ns.min(end_ns - call.start_ns));
            self.draft.ends[End::High as usize].worked.push(entry);
            for at in first_edge..after {
                let (edge, high) = (self.draft.edge(at), &mut self.draft.ends[End::High as usize]);
                high.dropped.push(at as u32);
                high.add_edge(after, Edge { cost_ns: edge.cost_ns + more_ns, ..edge });
            }
        }
        let high = &mut self.draft.ends[End::High as usize];
        for edge in possible.iter().map(|cause| cause.edge(ready_ns)) {
            high.add_edge(after, Edge { cost_ns: edge.cost_ns.max(0) + more_ns, ..edge });
        }
        high.set_entry(entry, edges + possible.len(), residual_ns);
    }

    #[inline(always)]
    fn cause(&mut self, source: Source, entry: Entry, link: Link) -> Cause {
        let (slot, price) =
            (self.layout.slot(self.window, source), self.prices.of(self.window, link));
        Cause { slot, start_ns: entry.start_ns, price }
    }

    /// At the low end an idle call has another start, so it is no cause there.
    #[inline(always)]
    fn add_any(&mut self, cause: Cause, entry: Entry, is_certain: bool, firmness: Firmness) {
        self.current.add_likeliest(cause, is_certain && !entry.is_idle, self.draft);
        if entry.tight && entry.start_ns == self.current.end_ns {
            self.tie(self.current.index, cause.slot, firmness);
        }
    }
}

impl Edges for Anchor<'_> {
    #[inline(always)]
    fn add(&mut self, source: Source, entry: Entry, link: Link, firmness: Firmness) -> i64 {
        let cause = self.cause(source, entry, link);
        self.add_any(cause, entry, true, firmness);
        cause.price.model_ns
    }

    fn add_doubtful(&mut self, of: [Source; 2], entry: Entry, link: Link, it: Firmness) -> i64 {
        let cause = self.cause(of[0], entry, link);
        self.add_any(cause, entry, false, it);
        let single = Cause { slot: self.layout.slot(self.window, of[1]), ..cause };
        // A call that may be local has work of its own, so only a prompt end shows that it waited.
        let is_sync = matches!(
            link.kind,
            LinkKind::File | LinkKind::Collective(Group { kind: Collective::Sync, .. })
        );
        let waited_ns = entry.start_ns - self.track.calls[self.current.index].start_ns;
        let may_show = !is_sync || self.current.end_ns - entry.start_ns <= waited_ns / 3;
        self.current.doubt(entry.start_ns, (!entry.is_idle && may_show).then_some(single));
        cause.price.model_ns
    }
}
