# The main job, and what was known at the start

**Every figure in this file comes from prototypes made before the project**, on one shared 32-core
EPYC machine whose speed varied 2-3x between runs. None was measured across machines, and none on
Ripplecast. The current figures are in docs/performance.md and docs/accuracy.md.

## The job and the target

The user we design for runs an ocean model on 65,536 ranks and 2,048 nodes. An hour of it is 40
billion events, or 3 TB as a raw trace. They want to know where a 300 ms stall began and which waits
passed it on, and how long a step would take with 2% jitter on one node or halos 20% slower.

The main job is therefore one *run*: a scenario is replayed over the whole trace and published, ready
for both questions. We count seconds from submit to answer. The user would accept minutes on 300
machines; the target is 10 s, on clusters of up to 1,000.

Speed may not cost any of these: acknowledged chunks outlive any one machine; a timeline is the same
to the bit for any partitioning and any crashes; only complete runs are published; an answer comes
from one run; and a full cluster queues or refuses instead of approximating.

## Where the time would go

| Measured | Small | Large |
|---|---|---|
| LogGOPSim, one core, halo and allreduce | 1.25 M events/s (1,024 ranks) | 0.35 M (65,536) |
| SimGrid 3.32 replay, which also models contention | 79,000 (1,024) | 12,300 (4,096) |
| A bare loop with one heap | 12-16 M (224) | 2 M (65,536) |
| The same loop, each rank running until it blocks | 100-210 M (224) | 44 M (65,536) |

One of 300 machines gets 133 million events, a few seconds at the last rate. But the hour holds
40,000 to 100,000 rounds that depend on each other, and a round among 25 processes took 0.5 ms
(neighbours) to 0.9 ms (a tree) on loopback alone. That is 20-50 s or more. So rounds come first, the
heap second and decoding third. Frames 256 times larger cost no more, which says how to save rounds:
put more in each.

## Decisions

| Decision | Evidence | Rejected |
|---|---|---|
| A rank may run until it blocks (`ahead`), beside the textbook protocol (`ordered`) | The same result 22 times faster at 65,536 ranks | Timestamp order as the only way |
| Cut the trace at world collectives with nothing open across them, and keep many pieces in flight in relative time | All 5,497 world allreduces and barriers of a MITgcm trace were such cuts | Assuming that any collective is one: a broadcast is not |
| Take lookahead from the trace | Real ocean solvers compute for microseconds between messages | Relying on 10 ms blocks, or on link latency |
| Anchor costs: an edge gets the model's cost, capped by the recording, and each call keeps the rest as a residual | Changes in run time within 0.5% on eight synthetic programs; MITgcm's step time within 5% under six injected delays, where real runs scatter by 8% | The model alone as default. It erases a network stall that happened, and adds its own error to every answer. |
| A call that ran far over its cost depends on the partner that last entered MPI during it | Reasoning only; the prototype lacked this rule | Leaving that time in the residual, where removing its cause would save nothing |
| Noise is detours on the predicted clock, restarted only between segments of at least 50 detour lengths | A 29 us solver iteration on 32 ranks with 2% jitter should take 55 us, and did | Noise per compute block (36 us); a restart at every collective (298 us) |
| Integer nanoseconds, and `libm` for the draws | The standard library's float functions differed from it on about one input in ten | Platform maths |
| The origin of a stall is the candidate whose removal gives most time back | Counter-examples to the simpler rule | The largest excess, which blames start-up, an earlier stall, or a 450 ms delay that had 449 ms of slack |
| Store summaries and checkpoints, and replay a window for detail | A timeline is as large as the trace | A stored timeline or blame graph |
| Partition by the communication graph, and store the plan | METIS cut 10,000 edges of a 256x256 grid in 300 parts, in 0.14 s, but did not repeat itself under concurrent calls | Ranges of ranks (65,576 edges) |
| A server with a wiped disk rejoins under a new identity | An openraft voter that kept its id lost 10 acknowledged writes, silently | Reusing the id |
| Checksum every stored value | redb returned a flipped bit as valid | Trusting the store |
| Keep chunks under key and hash until the rank declares which it meant | After a race and a wiped disk, a quorum cannot tell which came first | First writer wins |
| Read OTF2 in Rust | 116 M records/s against libotf2's 35-40 M, which also needs 1 MB and a file per location | Binding libotf2 |

An empty scenario gives back the recording exactly, because residuals are defined so that it does.
It therefore proves nothing about matching or costs. Only a perturbed run, checked against a program
that was really perturbed, does.

## Why the first what-if had become slower

On a billion events, slower halos took 0.26 s where 0.4.0 took 0.17. The engine was not the cause: on 143 million events, alternating, both took 0.4 to 0.7 CPU seconds. That what-if merely comes first, and a trace's summary, which includes
a whole `diagnose`, began as soon as its loss table was made. On 95 million events, CPU seconds of all servers:

| | The first run | Later runs | The next 15 s, less an idle 15 s |
|---|---|---|---|
| 0.4.0 | 0.29 | 0.25 to 0.33 | 0 |
| With summaries | 0.75 | 0.30 to 0.36 | 1.4 |

A large trace's summary now waits until no job has run for 2 s, and for at most 30 s.
