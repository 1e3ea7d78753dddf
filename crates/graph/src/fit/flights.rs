//! Finds the message that each sampled call waited for, and so that message's time in flight.
//!
//! Which message came last depends on the costs, and the costs on which came last. So the two are
//! improved in turn from a few starts, and the result that best predicts the calls' lengths wins.

use std::hint::select_unpredictable;
use std::ops::Range;

use ripplecast_tile::{LinkKind, LogGps};

use super::line::{Line, Point};
use super::rivals::{Floor, USUAL_PER_BYTE_NS};
use super::sample::Message;
use super::transfers::ODD_SHARE;
use super::{beats, misfit, quantile};
use crate::read::Role;
use crate::survey::FAR_OVER_NS;

const ROUNDS: usize = 4;
/// No cost of a path is twice what so large a share of its flights took.
const QUICK_SHARE: f64 = 0.1;

/// How the traced library does a rendezvous. Taking one way for another would count crossings of the
/// wire as time for bytes.
#[derive(Clone, Copy)]
enum Protocol {
    /// As the model has it.
    Handshake,
    /// The sender also waits until its data has arrived.
    Acknowledged,
    /// The data sets out as soon as both sides are posted.
    Direct,
}

impl Protocol {
    fn of_model(skips_handshake: bool) -> Self {
        if skips_handshake { Self::Direct } else { Self::Handshake }
    }
}

/// A post that a call's end depends on.
struct Cause {
    path: usize,
    nodes: [u32; 2],
    bytes: u64,
    /// How long before the call's end it was.
    age_ns: f64,
    /// Crossings of the wire, in the model.
    crossings: i64,
    is_of_send: bool,
    /// The bytes that take time.
    charged: f64,
}

/// The longest that a cause of a call can have taken.
pub(super) struct Flight {
    /// The same for the causes of one call.
    pub call: usize,
    pub nodes: [u32; 2],
    pub point: Point,
    /// How long the call took, or 0 if a message on the other path explains its end.
    pub waited_ns: f64,
    /// Whether that is most of the flight.
    pub shows: bool,
}

#[derive(Clone)]
struct Wait {
    length_ns: f64,
    /// Among those of all waits.
    causes: Range<usize>,
    /// How long before its end the last partner of a rendezvous came to wait for it too.
    joined_ns: f64,
    /// Of its large messages between nodes, if it has several.
    crowd_bytes: u64,
}

pub(super) struct Waits {
    all: Vec<Wait>,
    causes: Vec<Cause>,
    /// Those of `all` with any cause whose flight would [show](Self::shows).
    telling: Vec<Wait>,
    /// On a node and between nodes, with S and o fitted.
    pub paths: [LogGps; 2],
    /// What a call takes after its last message has arrived. It is no part of any edge.
    own_ns: f64,
}

pub(super) struct Fit {
    /// On a node and between nodes.
    pub lines: [Line; 2],
    /// Whether the trace shows that a rendezvous has none.
    pub skips_handshake: bool,
    protocol: Protocol,
    error: f64,
}

impl Fit {
    pub fn beats(&self, other: &Self) -> bool {
        beats(self.error, other.error)
    }
}

/// The sum of the large ones of a call's messages, if there are several to compete.
pub(crate) fn crowd_bytes(sizes: impl Iterator<Item = u64>, path: &LogGps) -> u64 {
    let large = sizes.filter(|&bytes| bytes > path.eager_bytes);
    let (count, sum) =
        large.fold((0, 0u64), |(count, sum), bytes| (count + 1, sum.saturating_add(bytes)));
    if count > 1 { sum } else { 0 }
}

/// Whether messages would be slower on a node than between nodes, and than on any usual network.
fn is_slower_on_node([on_node, off_node]: &[Line; 2]) -> bool {
    on_node.per_byte_ns > off_node.per_byte_ns.max(USUAL_PER_BYTE_NS[1])
        || on_node.latency_ns > off_node.latency_ns.max(FAR_OVER_NS as f64)
}

impl Cause {
    fn point(&self, protocol: Protocol, own_ns: f64) -> Point {
        let crossings = match protocol {
            Protocol::Handshake => self.crossings,
            Protocol::Acknowledged => self.crossings + i64::from(self.is_of_send),
            Protocol::Direct => 1,
        };
        Point { crossings, bytes: self.bytes, flight_ns: (self.age_ns - own_ns).max(0.) }
    }
}

impl Wait {
    fn of(call: &[Message], paths: &[LogGps; 2], causes: &mut Vec<Cause>) -> Option<Self> {
        let (start_ns, end_ns) = (call[0].own.start_ns, call[0].own.end_ns);
        let (first, mut joined_ns) = (causes.len(), i64::MAX);
        for &Message { own, other, off_node, nodes } in call {
            let (path, bytes, is_of_send) =
                (usize::from(off_node), own.bytes, own.role.sends() || own.role == Role::To);
            let is_large = bytes > paths[path].eager_bytes;
            let kind = match own.role {
                Role::Recv | Role::From => LinkKind::Message,
                Role::SyncSend => LinkKind::Synchronous,
                Role::Send | Role::To if is_large && other.posted_ns <= end_ns => {
                    LinkKind::Rendezvous
                }
                _ => continue,
            };
            // A transfer that stood still until its partner was back in MPI shows no flight.
            let ready_ns = own.posted_ns.max(other.posted_ns);
            if is_large && other.has_request && own.waited_for(other.moved_ns, ready_ns) {
                causes.truncate(first);
                return None;
            }
            let cause = |kind, posted_ns: i64| {
                let (crossings, age_ns) = (paths[path].crossings(kind, bytes), end_ns - posted_ns);
                // The data of a small synchronous send do not wait for its receive, whose post only sends an answer.
                let bytes = if kind == LinkKind::Synchronous && !is_large { 0 } else { bytes };
                let charged = bytes.saturating_sub(1) as f64;
                Cause { path, nodes, bytes, age_ns: age_ns as f64, crossings, is_of_send, charged }
            };
            causes.push(cause(kind, other.posted_ns));
            causes.extend((is_large || is_of_send).then(|| cause(LinkKind::Pull, own.posted_ns)));
            if is_large && other.start_ns <= end_ns {
                joined_ns = joined_ns.min(end_ns - other.start_ns);
            }
        }
        if causes.len() == first || causes[first..].iter().any(|cause| cause.age_ns < 0.) {
            causes.truncate(first);
            return None;
        }
        let (length_ns, joined_ns) = ((end_ns - start_ns) as f64, joined_ns as f64);
        let off_node = call.iter().filter(|it| it.off_node).map(|it| it.own.bytes);
        let crowd_bytes = crowd_bytes(off_node, &paths[1]);
        Some(Self { length_ns, causes: first..causes.len(), joined_ns, crowd_bytes })
    }
}

impl Waits {
    pub fn of(calls: &[&[Message]], paths: [LogGps; 2]) -> Self {
        let (mut all, mut causes) =
            (Vec::with_capacity(calls.len()), Vec::with_capacity(2 * calls.len()));
        all.extend(calls.iter().filter_map(|call| Wait::of(call, &paths, &mut causes)));
        // Nearly every call may wait, so it is taken to be o, unless some call was quicker still.
        let least = |wait: &Wait| {
            wait.length_ns.min(paths[causes[wait.causes.start].path].overhead_ns as f64)
        };
        let own_ns = all.iter().map(least).fold(f64::INFINITY, f64::min);
        let waits = Self { all, causes, telling: Vec::new(), paths, own_ns };
        let may_show = |wait: &&Wait| waits.causes(wait).iter().any(|it| waits.shows(wait, it));
        Self { telling: waits.all.iter().filter(may_show).cloned().collect(), ..waits }
    }

    fn causes(&self, wait: &Wait) -> &[Cause] {
        &self.causes[wait.causes.clone()]
    }

    /// The cause that takes effect last, and how long after the call's real end that would be.
    #[inline(always)]
    fn last(&self, wait: &Wait, lines: &[Line; 2], protocol: Protocol) -> (&Cause, f64) {
        let (causes, mut last) = (self.causes(wait), (0, f64::NEG_INFINITY));
        for (index, cause) in causes.iter().enumerate() {
            let crossings = cause.point(protocol, 0.).crossings as f64;
            let late_ns = lines[cause.path].cost_of_ns(crossings, cause.charged) - cause.age_ns;
            last = select_unpredictable(late_ns >= last.1, (index, late_ns), last);
        }
        (&causes[last.0], last.1)
    }

    pub fn fit(&self) -> Fit {
        let starts = self.starts();
        let handshake = self.fit_under(Protocol::Handshake, starts);
        if self.causes.iter().all(|cause| cause.crossings == 1 && !cause.is_of_send) {
            return handshake;
        }
        let [acknowledged, direct] = [Protocol::Acknowledged, Protocol::Direct]
            .map(|protocol| self.fit_under(protocol, starts));
        if !acknowledged.beats(&handshake) && !direct.beats(&handshake) {
            return handshake;
        }
        if direct.beats(&acknowledged) {
            return Fit { skips_handshake: true, ..direct };
        }
        // Pairs that swap one large size look alike under both, so the defaults decide.
        let oddness = |fit: &Fit| -> f64 {
            let of = |(line, path): (&Line, &LogGps)| {
                (line.per_byte_ns - Line::of(path).per_byte_ns).abs()
            };
            fit.lines.iter().zip(&self.paths).map(of).sum()
        };
        let is_direct = !acknowledged.beats(&direct) && oddness(&direct) < oddness(&acknowledged);
        if is_direct { direct } else { acknowledged }
    }

    /// The fit without a handshake, if `fit` has one and is not clearly better.
    pub fn rival_without_handshake(&self, fit: &Fit) -> Option<Fit> {
        let has_large = self.causes.iter().any(|it| it.path == 1 && it.crossings > 1);
        (!fit.skips_handshake && has_large).then_some(())?;
        let direct =
            Fit { skips_handshake: true, ..self.fit_under(Protocol::Direct, self.starts()) };
        (!fit.beats(&direct)).then_some(direct)
    }

    /// Whether the calls are explained about as well if each path has the other's costs, as where all end messages on both.
    pub fn may_swap_paths(&self, fit: &Fit) -> bool {
        let (lines, protocol) = ([fit.lines[1], fit.lines[0]], fit.protocol);
        let is_as_slow =
            self.pace_on_node(&lines[0], protocol, ODD_SHARE).is_some_and(|pace| pace > 0.875);
        is_as_slow
            && is_slower_on_node(&lines)
            && !beats(fit.error, self.mean_error(&lines, protocol))
    }

    /// For each path, the flights that the model is to explain.
    pub fn points(&self, lines: &[Line; 2], skips_handshake: bool) -> [Vec<Point>; 2] {
        self.points_under(lines, Protocol::of_model(skips_handshake))
    }

    /// For each call with several large messages, its time over the model for each of their bytes,
    /// and those bytes.
    pub fn excess_per_byte(&self, lines: &[Line; 2], skips_handshake: bool) -> Vec<(f64, u64)> {
        let excess = |wait: &Wait| {
            let (cause, late_ns) = self.last(wait, lines, Protocol::of_model(skips_handshake));
            let per_byte_ns = -late_ns / wait.crowd_bytes as f64;
            self.shows(wait, cause).then_some((per_byte_ns, wait.crowd_bytes))
        };
        self.all.iter().filter(|wait| wait.crowd_bytes > 0).filter_map(excess).collect()
    }

    /// For each cause between nodes, the longest that its flight can have been.
    pub fn ceilings(&self, fit: &Fit) -> impl Iterator<Item = Point> {
        self.all.iter().flat_map(|wait| self.between_nodes(wait, fit))
    }

    /// Those of one path, call after call.
    pub fn flights(&self, path: usize, lines: &[Line; 2], skips_handshake: bool) -> Vec<Flight> {
        let (mut all, protocol) = (Vec::new(), Protocol::of_model(skips_handshake));
        for (call, wait) in self.all.iter().enumerate() {
            let (last, late_ns) = self.last(wait, lines, protocol);
            let is_others = last.path != path && -late_ns <= last.age_ns / 2. + FAR_OVER_NS as f64;
            all.extend(self.causes(wait).iter().filter(|cause| cause.path == path).map(|cause| {
                let (point, nodes) = (cause.point(protocol, self.own_ns), cause.nodes);
                let waited_ns = if is_others { 0. } else { wait.length_ns };
                Flight {
                    call,
                    nodes,
                    point,
                    waited_ns,
                    shows: !is_others && self.shows(wait, cause),
                }
            }));
        }
        all
    }

    /// The calls that waited for a cause between nodes, each after that cause's flight.
    pub fn floors(&self, fit: &Fit) -> impl Iterator<Item = (Point, Floor)> {
        self.all.iter().filter_map(|wait| {
            let (cause, _) = self.last(wait, &fit.lines, fit.protocol);
            let last = cause.point(fit.protocol, self.own_ns);
            (cause.path == 1 && self.shows(wait, cause))
                .then(|| (last, self.between_nodes(wait, fit).collect()))
        })
    }

    fn between_nodes(&self, wait: &Wait, fit: &Fit) -> impl Iterator<Item = Point> {
        let causes = self.causes(wait).iter().filter(|cause| cause.path == 1);
        causes.map(|cause| cause.point(fit.protocol, self.own_ns))
    }

    /// The lines to begin with. The second are the defaults.
    fn starts(&self) -> [[Line; 2]; 2] {
        let defaults = self.paths.map(|path| Line::of(&path));
        [[0, 1].map(|path| self.all_bytes(path, defaults[path])), defaults]
    }

    fn fit_under(&self, protocol: Protocol, starts: [[Line; 2]; 2]) -> Fit {
        // The second start mostly runs into the way of the first.
        let (defaults, mut tried) = (starts[1], Vec::<[[Line; 2]; 2]>::new());
        let mut improve = |lines: [Line; 2]| {
            if let Some(&[_, next]) = tried.iter().find(|[from, _]| *from == lines) {
                return next;
            }
            let points = self.points_under(&lines, protocol);
            let next = [0, 1].map(|path| lines[path].refit(&points[path], defaults[path]));
            tried.push([lines, next]);
            next
        };
        let mut settle = |lines| (0..ROUNDS).fold(lines, |it, _| improve(it));
        let [from_bytes, from_defaults] = starts.map(&mut settle);
        let fit = |lines| {
            let error = self.mean_error(&lines, protocol);
            Fit { lines, skips_handshake: false, protocol, error }
        };
        let (first, second) =
            (fit(from_bytes), (from_defaults != from_bytes).then(|| fit(from_defaults)));
        let best = second.filter(|second| second.error < first.error).unwrap_or(first);
        if !is_slower_on_node(&best.lines) {
            return best;
        }
        // A call that ends messages on both paths does not show which took its time. So this holds only if it
        // also follows from giving all of that to the messages between nodes.
        let from_between = settle([defaults[0], starts[0][1]]);
        if !is_slower_on_node(&from_between) {
            return fit(from_between);
        }
        // Nor can it hold if many messages on a node were far quicker. It has then taken the time of some slow links.
        if self.pace_on_node(&best.lines[0], protocol, QUICK_SHARE).is_none_or(|pace| pace >= 0.5) {
            return best;
        }
        let mut unmixed = self.telling.clone();
        unmixed.retain(|wait| self.causes(wait).iter().all(|cause| cause.path == 0));
        let [points, _] = self.points_of(&unmixed, &defaults, protocol);
        let on_node = defaults[0].refit(&points, defaults[0]);
        let refit = |line: Line, _| {
            line.refit(&self.points_under(&[on_node, line], protocol)[1], defaults[1])
        };
        fit([on_node, (0..ROUNDS).fold(best.lines[1], refit)])
    }

    /// The longest that some share of the flights on a node can have taken, over their cost on a line.
    fn pace_on_node(&self, line: &Line, protocol: Protocol, share: f64) -> Option<f64> {
        let points =
            self.causes.iter().filter(|it| it.path == 0).map(|it| it.point(protocol, self.own_ns));
        quantile(
            &mut Vec::from_iter(points.map(|it| it.flight_ns / line.cost_ns(&it).max(1.))),
            share,
        )
    }

    /// The slowest line that the quicker calls allow, if all their time went into bytes.
    fn all_bytes(&self, path: usize, default: Line) -> Line {
        let slowest = |wait: &Wait| {
            let own = self.causes(wait).iter().filter(|cause| cause.path == path);
            own.map(|cause| cause.age_ns / cause.bytes.max(1) as f64).min_by(f64::total_cmp)
        };
        let per_byte_ns =
            quantile(&mut self.all.iter().filter_map(slowest).collect::<Vec<_>>(), 0.05);
        per_byte_ns.map_or(default, |per_byte_ns| Line { latency_ns: 0., per_byte_ns, ..default })
    }

    /// A flight shows only if the call, and in a rendezvous its partner too, was there for most of it.
    fn shows(&self, wait: &Wait, cause: &Cause) -> bool {
        let waited = (cause.age_ns <= wait.length_ns) | (wait.length_ns > 2. * self.own_ns);
        waited & (cause.age_ns <= 2. * wait.length_ns.min(wait.joined_ns))
    }

    fn points_under(&self, lines: &[Line; 2], protocol: Protocol) -> [Vec<Point>; 2] {
        self.points_of(&self.telling, lines, protocol)
    }

    fn points_of(&self, waits: &[Wait], lines: &[Line; 2], protocol: Protocol) -> [Vec<Point>; 2] {
        let mut points = [Vec::new(), Vec::new()];
        for wait in waits {
            let (cause, _) = self.last(wait, lines, protocol);
            // A message on a node shows nothing beside one between nodes that explains the call's end too.
            let may_be_last = |other: &Cause| {
                let point = other.point(protocol, self.own_ns);
                other.path > cause.path && point.flight_ns <= 1.125 * lines[1].cost_ns(&point)
            };
            if self.shows(wait, cause) && !self.causes(wait).iter().any(may_be_last) {
                points[cause.path].push(cause.point(protocol, self.own_ns));
            }
        }
        points
    }

    fn mean_error(&self, lines: &[Line; 2], protocol: Protocol) -> f64 {
        let error = |wait: &Wait| {
            let ready_ns = (wait.length_ns + self.last(wait, lines, protocol).1).max(0.);
            misfit(ready_ns + self.own_ns, wait.length_ns)
        };
        self.all.iter().map(error).sum::<f64>() / self.all.len().max(1) as f64
    }
}
