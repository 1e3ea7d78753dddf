//! `nodes` reads the catalogue, once every job has its summary. It opens summaries only to see whether one
//! trace was cut from another.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use futures::{StreamExt, stream};
use ripplecast_api::queries::{Nodes, NodesQuery};
use ripplecast_api::{ApiError, Timestamp};
use ripplecast_control::{Catalogue, Trace};
use ripplecast_diff::{Fingerprint, HostTally, JobHosts, Jobs, StepEnds, TraceSummary, Unreadable};
use ripplecast_trace::words::{counted, shorten};

use super::summary::{self, JobSummary};
use crate::auth::{Auth, Caller};
use crate::http::Answer;
use crate::memory::{self, Holder};
use crate::{Server, build, upgrade};

/// How many missing summaries are made at a time.
const MADE_AT_ONCE: usize = 4;

/// What a call holds for each job, beside the hosts of the one that it is adding.
const BYTES_PER_JOB: u64 = 1024;

/// How many traces a note names.
const NAMED: usize = 3;

type Summarised = (Arc<Trace>, JobSummary);

/// For each upload its own trace, or else its latest snapshot, and the `restep` copies of that.
pub(super) fn latest_traces(catalogue: &Catalogue, by: &Caller) -> Vec<Arc<Trace>> {
    let counts = |trace: &&Arc<Trace>| {
        !trace.is_temporary() && (trace.summary.is_some() || catalogue.answers(trace))
    };
    let mut traces = Vec::from_iter(catalogue.traces_for(by).filter(counts).cloned());
    let lateness = |trace: &Trace| (trace.listed_under() == trace.chunks_of, trace.listed_under());
    let mut latest = BTreeMap::new();
    for trace in &traces {
        let known = latest.entry(trace.chunks_of).or_insert(lateness(trace));
        *known = lateness(trace).max(*known);
    }
    traces.retain(|trace| latest[&trace.chunks_of] == lateness(trace));
    traces
}

fn is_outdated(hosts: &[u8]) -> bool {
    JobHosts::decode(hosts).is_ok_and(|it| it.is_outdated)
}

fn unreadable(trace: &Trace) -> impl Fn(Unreadable) -> ApiError {
    |error| ApiError::conflict(format!("{}: {error}", trace.name))
}

/// None if the trace has been deleted meanwhile.
async fn step_ends(
    server: &Arc<Server>,
    (trace, kept): &Summarised,
) -> Result<Option<StepEnds>, ApiError> {
    let bytes = match kept.bytes(server).await {
        Err(_) if server.control.catalogue().trace_is_deleted(trace.id) => return Ok(None),
        bytes => bytes?,
    };
    let fingerprint = kept.fingerprint.clone();
    let room = summary::room_to_open(server, bytes.len() as u64).await;
    let ends = server.compute(move || {
        let _memory = room;
        Ok(Some(StepEnds::new(&Fingerprint::decode(&fingerprint)?, &TraceSummary::decode(&bytes)?)))
    });
    ends.await.map_err(unreadable(trace))
}

pub(super) async fn sort_into_jobs(
    server: &Arc<Server>,
    traces: Arc<[Summarised]>,
) -> Result<Jobs, ApiError> {
    let all = traces.clone();
    let joined = server.compute(move || {
        let decode = |(trace, kept): &Summarised| {
            let mut own = Fingerprint::decode(&kept.fingerprint).map_err(unreadable(trace))?;
            own.is_outdated = is_outdated(&kept.hosts);
            Ok::<_, ApiError>(own)
        };
        let mut launches = BTreeMap::new();
        let uploads = Vec::from_iter(all.iter().map(|(trace, _)| match trace.header.launch() {
            Some(launch) => *launches.entry(launch).or_insert(trace.chunks_of.0),
            None => trace.chunks_of.0,
        }));
        let jobs = Jobs::new(Result::from_iter(all.iter().map(decode))?, &uploads);
        Ok::<_, ApiError>((jobs.possible_parts(), jobs))
    });
    let ((parts, mut jobs), mut ends) = (joined.await?, BTreeMap::new());
    for (part, wholes) in parts {
        for whole in wholes {
            for trace in [part, whole] {
                if let btree_map::Entry::Vacant(unread) = ends.entry(trace) {
                    unread.insert(step_ends(server, &traces[trace]).await?);
                }
            }
            if let (Some(all), Some(some)) = (&ends[&whole], &ends[&part])
                && all.contains(some)
            {
                jobs.join(part, whole);
                break;
            }
        }
    }
    Ok(jobs)
}

/// A sentence on pairs of traces, if there are any.
fn note(lead: &str, link: &str, pairs: &[[&Trace; 2]]) -> Option<String> {
    let named = pairs.iter().take(NAMED).map(|[a, b]| format!("{} {link} {}", a.name, b.name));
    let more = pairs.len().checked_sub(NAMED + 1).map(|more| format!("and {} more", more + 1));
    let list = Vec::from_iter(named.chain(more)).join(", ");
    (!pairs.is_empty()).then(|| format!("{lead}: {list}."))
}

/// The first of a trace's `copies` with the topology that came last, unless the trace has that too. A later one
/// corrects an earlier, but a copy that only takes over its source's brings none.
fn with_later_topology(
    traces: &[Summarised],
    own: usize,
    copies: impl Iterator<Item = usize>,
) -> Option<usize> {
    let (topology, mut seen) = (|at: usize| traces[at].1.topology(), BTreeSet::new());
    copies
        .filter(|&copy| seen.insert(topology(copy)))
        .last()
        .filter(|&copy| topology(copy) != topology(own))
}

fn tally(traces: &[Summarised], jobs: &Jobs, since: Timestamp) -> Result<Nodes, ApiError> {
    let hosts =
        |at: usize| JobHosts::decode(&traces[at].1.hosts).map_err(unreadable(&traces[at].0));
    // A job that is imported again is no newer for that.
    let mut times = BTreeMap::new();
    for (at, (trace, _)) in traces.iter().enumerate() {
        let time = times.entry(jobs.job_of(at)).or_insert(trace.recorded_at());
        *time = trace.recorded_at().min(*time);
    }
    times.retain(|_, time| *time >= since);
    let mut in_order = Vec::from_iter(times.iter().map(|(&at, &time)| (time, at)));
    in_order.sort_unstable();
    let (mut tally, mut left_out) = (HostTally::default(), Vec::new());
    let are_parts = |a: usize, b: usize| {
        let [a, b] = [a, b].map(|at| &traces[at].0.header);
        a.source != b.source && a.launch() == b.launch()
    };
    let parts = jobs.beyond_gaps(are_parts);
    let mut cabled = BTreeMap::<usize, Vec<usize>>::new();
    for at in (0..traces.len()).filter(|&at| traces[at].1.topology().is_some()) {
        cabled.entry(jobs.job_of(at)).or_default().push(at);
    }
    for (_, at) in in_order {
        let (trace, own) = (&*traces[at].0, hosts(at)?);
        if let Some(source) =
            jobs.possible_sources(at).find(|&it| hosts(it).is_ok_and(|it| it.covers(&own)))
        {
            left_out.push([trace, &*traces[source].0]);
            continue;
        }
        for &part in [at].iter().chain(parts.get(&at).into_iter().flatten()) {
            let name = &traces[part].0.name;
            match part == at {
                true => tally.add(name, own.clone()),
                false => tally.add_part(name, &hosts(part)?),
            }
            let copies = cabled
                .get(&at)
                .into_iter()
                .flatten()
                .copied()
                .filter(|&copy| trace.header.launch().is_none() || !are_parts(part, copy));
            if let Some(copy) = with_later_topology(traces, part, copies) {
                tally.replace_switches(name, (&traces[copy].0.name, &hosts(copy)?));
            }
        }
    }
    let pairs = (0..traces.len()).map(|at| [at, jobs.job_of(at)]);
    let pairs = pairs.filter(|[_, job]| times.contains_key(job));
    let pairs = pairs.map(|pair| pair.map(|at| &*traces[at].0));
    let copies = Vec::from_iter(pairs.filter(|[copy, job]| copy.chunks_of != job.chunks_of));
    let is_partial =
        |at: &&usize| build::summary(&traces[**at].0).is_some_and(|it| it.partial.is_some());
    let partial = Vec::from_iter(times.keys().filter(is_partial));
    let notes = [
        partial.first().map(|&&at| {
            let (jobs, name) = (counted(partial.len() as u64, "job"), &traces[at].0.name);
            format!("Of {jobs}, such as {name}, there is only a partial trace.")
        }),
        note(
            "Counted once, since they are of one launch, or have the same times on the same hosts",
            "with",
            &copies,
        ),
        note("Left out, as tables that lack ranks", "may be a part of", &left_out),
    ];
    let mut nodes = tally.finish();
    nodes.notes.splice(..0, notes.into_iter().flatten());
    Ok(nodes)
}

/// A trace of an earlier release is first built again.
pub(super) async fn summarise(
    server: &Arc<Server>,
    by: &Caller,
    trace: &Trace,
) -> Result<JobSummary, ApiError> {
    upgrade::catalogue_for(server, by, &trace.name).await?;
    let summary = summary::read(server, trace.id).await;
    if summary.is_err() {
        // Another server may know of the trace's deletion before this one.
        server.control.read().await?;
    }
    summary
}

/// Hosts by the harm that they did to the jobs that the caller may read.
#[utoipa::path(
    get, path = "/v1/nodes", tag = "questions", params(NodesQuery),
    responses((status = OK, description = "The hosts, worst first", body = Nodes))
)]
pub(super) async fn nodes(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(NodesQuery { since }): Query<NodesQuery>,
) -> Answer<Nodes> {
    caller.may_read()?;
    let span = since.as_deref().map(|text| {
        humantime::parse_duration(text).map_err(|error| {
            ApiError::invalid(format!("since {:?}: {error}", shorten(text)))
                .cure("give a length of time, such as 30d or 12h")
        })
    });
    let span_ms = span.transpose()?.and_then(|span| u64::try_from(span.as_millis()).ok());
    let since_unix_ms =
        server.control.time().earliest.unix_ms().saturating_sub(span_ms.unwrap_or(u64::MAX));
    let since = Timestamp::from_unix_ms(since_unix_ms);
    let catalogue = server.control.read().await?;
    let (mut known, mut missing) = (Vec::new(), Vec::new());
    let (all, by) = (catalogue.clone(), caller.clone());
    for trace in server.compute(move || latest_traces(&all, &by)).await {
        // One from before the period only tells which later traces are copies of it.
        let is_early = trace.recorded_at() < since;
        let is_due =
            trace.has_events() && trace.summary.as_ref().is_some_and(|it| is_outdated(&it.hosts));
        match if is_early { trace.summary.clone() } else { summary::current(&catalogue, &trace) } {
            _ if !is_early && is_due => missing.push(trace),
            Some(summary) => known.push((trace, JobSummary::from(summary))),
            None if is_early => {}
            None => missing.push(trace),
        }
    }
    let make = |trace: Arc<Trace>| {
        let (server, caller) = (server.clone(), caller.clone());
        async move { (summarise(&server, &caller, &trace).await, trace) }
    };
    let mut made = stream::iter(missing).map(make).buffered(MADE_AT_ONCE);
    while let Some((summary, trace)) = made.next().await {
        match summary {
            Ok(summary) => known.push((trace, summary)),
            Err(_) if server.control.catalogue().trace_is_deleted(trace.id) => {}
            Err(error) if error.is_transient() => return Err(error.into()),
            Err(error) => {
                let cause = format!("the job {} cannot be read: {}", trace.name, error.cause);
                let cure = error.cure.or(Some("delete it, or leave it out with --since".into()));
                return Err(ApiError { cause, cure, ..error }.into());
            }
        }
    }
    known.sort_by_key(|(trace, _)| trace.id);
    let kept_bytes = known.iter().map(|(_, it)| (it.hosts.len() + it.fingerprint.len()) as u64);
    let bytes = kept_bytes.max().unwrap_or(0) * summary::BYTES_PER_STORED_BYTE
        + known.len() as u64 * BYTES_PER_JOB;
    let bytes = memory::guess_bytes(&server, bytes);
    let _holding = memory::hold(&server, Holder::Client, "this list of hosts", bytes).await?;
    let traces = Arc::<[_]>::from(known);
    let jobs = sort_into_jobs(&server, traces.clone()).await?;
    Ok(Json(server.compute(move || tally(&traces, &jobs, since)).await?))
}
