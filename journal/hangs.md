# Finding a hang

**Problem.** A job that hung and was killed got "No fault was found". An event is written when it ends, so the call that each rank
hung in was in no trace, and the trace was trimmed to its last whole step.

## Seeing a call that never ends

| Option | Why not, or why |
|---|---|
| A signal handler in the rank that writes its state | It changes what the job does, and SIGKILL runs none |
| A record in the ring at each call's start | It doubles the words and the agent's work, and a tight loop of polls would fill the ring |
| The agent reads the rank's stack or arguments | It needs ptrace, which sites forbid, and a killed rank has no memory left |
| **A slot for each thread in the shared memory** | A few stores a call, to lines that the agent reads about once a second. It outlives the rank |

A slot holds only arguments passed by value, since the call has not been checked yet. A run of empty polls keeps its slot and adds to it,
because a loop that tests four requests in turn and then naps would otherwise always show the last.

## Telling which of a call's partners are missing

`MPI_Waitall` does not say which requests have ended, and asking MPI would change the job.

| Option | Why not, or why |
|---|---|
| The build's unmatched messages | They are exact, but need every event read and saved. A running job, or one whose agents died, has neither |
| Counts for each peer | A deadlock by a wrong tag looks as if every message had come |
| Counts for each peer, tag and communicator | A job that uses its step as the tag makes them grow without end |
| **Counts for each peer and one of 1,021 lanes** | Neighbouring tags never share a lane. A report keeps the 256 that were used last |

A count that was left out, or that an open wildcard may have raised, makes a need only possible. Taken as certain, it could put a master of over 256 workers in a false cycle (found by reading).

So a report says "rank 7's count of sends to me must reach 812", and has its own counts. Collectives and wildcards fit the same form.
The analysis needs nothing but the latest report of each rank.

## The graph

Some waits are certain: a receive, a barrier. Others are possible: a short send has usually left, and a reduce need not wait for a member.
Taking those as edges makes false cycles in any halo exchange. They count only if the call lacks nothing certain, and then as "any of these".
The members that are behind in a collective are one node, linked to the node of those that are further behind, so the graph is linear in the ranks.
The test with five jobs of 65,536 ranks takes under 0.5 s in all, in a debug build. The first `diagnose` of a chain of 65,536 ranks, with 3 events each, took 2.6 s
on three local servers, once, in a debug build on a busy machine.

## What is a hang

A fixed time-out is wrong: a restart write can silence a job for 90 s. Each agent keeps the longest stay at each place: a call's site, or outside MPI the last site and the open region.

- The longest stay anywhere was the first idea. A slow start-up then hides every shorter hang, so it serves only where a rank is for the first time.
- Ranks that write in turn are each there for the first time. So it is no hang either if the waiting ranks have waited about as long there before.
- Only a stay that has ended is a precedent. Otherwise a loop of polls or of marks would be its own.
- Open MPI's launcher ends the other ranks 1 s after one has died, so the least hang is 2 s. The answer names the ranks that ended first.
- A rank that is killed while it has long been waiting stays a waiter. Otherwise whoever kills one rank of a hung job would be told of that rank.

**Left.** A first long write that is killed cannot be told from a hang; the finding says that the rank had not been there before.
Ranks that spin on one-sided calls, or exchange messages for ever, complete calls and are not named.

**Tests.** `crates/hang`, and `record::hangs` in `crates/cli`, which kills real jobs in four ways.
