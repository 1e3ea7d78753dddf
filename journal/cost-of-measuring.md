# The cost of measuring flights

**The problem.** [Flights](flights.md) take two passes over all single events. They were measured as soon as a recording was published, and every healthy step waited for them.
On `benches/main_job.py` at 65,536 ranks, `why` about a healthy step rose from 0.04 s to 17 s, and the what-ifs beside that pass took several times as long.

**The cause was that pass alone.** Once it had ended, the what-ifs of `ocean` and their first `why` each took under a CPU second at 16,384 ranks. Its `--slow-comm` run has no range, so nothing was done about [ranges' ends](open-costs.md).

## The summary cost a fault its two seconds

A small trace's summary began at once, and now measures flights. Its tasks and tiles filled a slow link beside the next build or run: seeds 75 and 76 of `ripplecast-seeded delays` lost 2.48 and 2.01 s, where 2 are allowed.
So a summary of a million events or more now waits for an idle cluster, as those of 50 million did.
That took seed 76 to 0.80 s, and 75 only to 2.27: its builder sent one window at a time, and its run saved the tally and then the manifest, at 0.2 s a round trip.
With two windows on their way, and both blobs in one write, it loses 1.17 s. Those two were not measured apart.

## Changes

- **No pass on publishing.** The first question that needs flights measures them, or else the trace's summary does. A large trace's summary waits for a lull.
- **A ceiling for each step** (`blame/src/flights/ceiling.rs`). No flight held a call for longer than that went on after its last cause. So the second pass with the lowest limits bounds a step from its own windows.
  If the bound is too small to change the answer, flights are not measured. It is never part of an answer, and ceilings read at most a quarter of a run.
- **A denial needs only the usual step's ceiling,** since no step counts for more than that one.
- **`stalls` and the search for slower majorities ask for flights only where they use them.** The latter never did.

## What each gained

CPU seconds of two servers in a test build, on a busy machine of 32 cores, with one run each. The trace is `ocean` with 16,384 ranks, 100 steps and a stall in step 60. Each command began once the servers were idle.

| | Before | All but the majorities | All | 0.6.0, a release build |
|---|---|---|---|---|
| In the background, right after `generate` | 34.5 | 3.9 | 3.4 | 1.0 |
| `why` about the stall | 0.08 | 0.09 | 0.07 | 0.07 |
| `why` about a healthy step | 0.04, after that pass | 0.04, after the summary's pass | 0.36 | 0.02 |
| `run --slow-comm region=halo,by=20%` | 0.58 | 0.64 | 0.58 | 0.33 |
| Its `why` about the stall | 0.95 | 1.05 | 0.89 | 0.34 |
| Its `why` about a healthy step | 41.1 | 38.8 | 0.47 | 0.02 |
| `run --jitter node=17,share=2%` | 0.13 | 0.13 | 0.16 | 0.04 |
| `stalls` | 0.05, after that pass | 0.06, after the summary's pass | 0.05 | 0.02 |

The first row is the gain of the first change. The ceilings gained nothing while the majorities still asked for flights, and the two were not measured the other way round.
Every `why` and `stalls` gave the same JSON before and after, as did those asked of `coupled` and `solver`.

| Other traces | Before | After |
|---|---|---|
| `ocean`, 65,536 ranks, 64 steps: a healthy step of the recording, and of `--slow-comm` | Not measured | 1.8 and 1.7 |
| `coupled`, 16,384 ranks: a healthy step of `--slow-comm` | 19.4 | 0.82 |
| `coupled`: `stalls` | 0.61, after 20 in the background | 23.5, with 3.8 in the background |
| `solver`, 256 ranks: a healthy step of `--slow-comm` | 11.4 | 10.8 |

## What remains

- Where calls take 1% of a step after their causes, as in `solver`, the ceiling clears nothing. A path's level is its lowest in the whole run, so a tighter bound needs the first pass.
- `diagnose` and the summary always need the whole pass, and so does a delay in calls. `stalls` on `coupled` needed it too. Whichever comes first pays, once for a recording.
- The summary begins after two idle seconds. A run breaks it off, but a question does not, and shares the cores with it.
- A ceiling reads one step's single events, so it grows with the ranks. The loss table's medians might spare that, but it was not shown that they bound every call.

## On a quiet machine

Release builds took turns with 0.6.0, three times each, on a billion events of `ocean` (`benches/main_job.py`). These are seconds.

| | Main job | Its 0.6.0 | A healthy `why` | Its 0.6.0 |
|---|---|---|---|---|
| With flights measured at once, seed 7311 | 6.37, 4.57, 5.55 | 3.35, 2.69, 3.04 | 16.7, 17.3, 17.7 | 0.05, 0.04, 0.04 |
| With a step's ceiling, seed 7312 | 2.67, 2.95, 2.28 | 2.73, 2.73, 2.83 | 0.22, 0.28, 0.21 | 0.05, 0.03, 0.03 |

Whatever needed the whole pass still paid those 17 s, or about 500 ns of CPU an event. As a prediction, that is 70 s for the hour on 300 cores before any bytes are sent, where `diagnose` took 3.7 s with 0.5.0.

## From programs, in lanes

On 300 machines the hour's pass ran 25 servers out of memory, and `diagnose` did not end in 150 s. Every share returned all its paths, and nothing was reserved for them.

- **A recording's calls come from its programs,** replayed from the recorded inputs, a bundle of ranks at a time. A test holds the flights equal to those from single events.
- **Each server has one share,** whose paths travel packed. Tasks and merges reserve their memory.
- **A `--slow-comm` of all ranks and steps scales the recording's flights.** Other compute, jitter and `--network` share them, as they do the ceilings.

These are CPU seconds of one core on a busy machine, with one try each. They include the rest of the command, whose answers stayed the same.

| | Events | From single events | From programs, one call at a time | In lanes |
|---|---|---|---|---|
| `diagnose`, `ocean` with 65,536 ranks | 95 million | 21.9 | 12.9 | 4.0 |
| A healthy `why` after slower halos, `solver` with 16,384 | 138 million | 40.3 | 18.9 | 4.0 |
| The same after slower compute, asked next | | 34.6 | 0.29 | Not measured |

That is 29 to 42 ns an event, or as a prediction 4 to 6 s for the hour on 300 cores.
Of 400 fresh programs (seeds 142000000 to 142000399), `diagnose` found the same 442 faults before and after, and no longer invented one. The release's other changes were in place too.

### Paths still cost more than the pass

On eight servers of one thread that `diagnose` gave the same answer, but took 40 CPU seconds, of which 9.6 were in a row. It moved 318 MB of tasks and outcomes, and a server held up to 1,553 MiB.
Each server sends all its million paths and gets their limits back, about 45 MB however short the trace. Through two levels of teams that predicts 45 to 90 s for the hour.
Since then the limits are packed once and passed on as they came, which was not timed.

The cure was for each server to [merge the paths of some shards](sharing-questions.md#flights), and to keep their limits.

A home then kept no `diagnose`. On a real trace of 13 million events with findings in calls, the first and the second each took 33 CPU seconds.
