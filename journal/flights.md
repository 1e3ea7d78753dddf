# Blaming the network by messages' flights

**The problem.** Time in calls was taken for the network's. But a call also lengthens when less work hides its transfer, or when a poll oversleeps. Rules guessed which it was from the
shape of the loss. Of 5,000 fresh programs, 9 got a slower network or transfer that they did not have, and 8 had one that was missed. Each tighter rule had brought the opposite error.

**The idea.** A trace does not show when a message arrived, but it bounds that. The network is slower only where a lower bound exceeds the upper bounds of like messages. [The rules](../crates/blame/README.md#flights) are in the crate's page.

## Where to measure

| Option | Outcome |
|---|---|
| In the build | Not built. A what-if that slows calls needs its own, and templates and snapshots would each need a second path |
| From programs alone, as the loss table is | Not enough. A program joins a wait's residual to the calls after it, and has no sizes or pauses. [With the tile's structure](cost-of-measuring.md#from-programs-in-lanes), it now serves both passes |
| One pass, with a line for each path and step | Not built. That is ranks times steps |
| Two passes over replayed windows | Chosen. The first has a line for each path, and the second one for each step and region. Both merge in any grouping, and a test holds them equal for three sizes of window |

A what-if that changes only compute shares the recording's flights. Its own would show the model's costs wherever it uncovers a transfer.
The tiles lacked one thing, a polling loop's last pause, which is now in its action.

## What failed

| Tried | What showed | Now |
|---|---|---|
| No allowance for estimated clocks on one path | Up to 2.7% in sound farms with drifting clocks (132000130) | A proof needs the clocks' slack besides. Clearing a loss does not |
| A block of a sparse all-to-all set out at its sender's entry | 0.28% in 132000221 | It may also wait for its own member |
| A guessed holder was a call's last cause | 1.4% in 130003223, where another partner came later | The last quarter of such a wait proves nothing |
| Scatter of a quarter | Calls that turn 15% slower were lost | A tenth |
| A tenth of any upper bound | In 132001037 the bound is 2 ms of work that hides the message, so 52 us of 293 were proven | None where no flight near that bound blocked a call |
| Both of those, for every wait | 130003223 got a slower network again, from sends that the build takes for eager | 50 us more where a call may complete sends |
| A handshake's upper bound ran from its send | A server's queue was in the bound, and two networks that cost 7 and 22% were cleared (100000006, 100000168) | It runs from the later side |
| The held calls' share was taken off all calls | A finding of 10.5 ms in sound MITgcm | The share is of all calls in those steps |
| Steps in a row were cleared together, for jobs that poll | It mended nothing | Each step goes by its own flights |
| A proven loss could still be a stall's echo | 55 ms were charged to a rank that stalled in two of the three steps (133005007) | It cannot, unless that rank was stopped inside a call, where it may have held a message back |

## What it gained

| Change | By itself |
|---|---|
| The veto in `diagnose`, with the old rules deleted, and flights that the table lacks as a finding. These were measured only together | All 11 invented findings went, and the five missed networks were found. So were the slow link in output steps, and the price of 122000386, which was 9 ns for 340 ms |
| Flights in `why` and `stalls` | 132002335, 132000670 and 132002642 are no longer denied, and 132004251 names no innocent rank |
| A call without edges is no origin under 500 us | 132003017 |

These were measured on seeds that nothing was adjusted to, with the release's other changes in place:

| Seeds | Before | After |
|---|---|---|
| The 45 of 133000000..133000599 whose network costs over 1%, and the two with an invented one | 1 missed, 1 out of range, 2 invented | None |
| The 131 of 133001000..133001149 with a sound network: the most that is proven | | 0.03% of the run, and 0.02% with drifting clocks |
| The 8 of those whose network costs over 2%: over 1% is proven | | 8, also with drifting clocks |

Sound MITgcm and LAMMPS traces prove 0.08 to 0.29%, and get no new finding. A ping-pong of growing messages had three findings of a slower network, and has none.
HPCC proves 17%, and keeps the finding that it had. It is one step without regions, so flights of its different benchmarks count as like.

## Cost

These are from single events. [Programs cost less](cost-of-measuring.md#from-programs-in-lanes). On two threads of a busy machine, in a test build, with one run each:

| `ocean` | Events | Build | Loss table | First pass | Paths |
|---|---|---|---|---|---|
| 512 ranks | 2.1 million | 0.86 s | 0.31 s | 0.46 s | 7,656 |
| 65,536 ranks | 9.5 million | 9.4 s | 6.4 s | 3.0 to 4.1 s | 1,074,976 |

Those have no slower flight, and so no second pass. On a real trace it reads all single events once more. Neither was measured on a cluster, where each share of the first pass returns all its paths.
A later snapshot reads under a fifth of its windows in `snapshot_flights::`, and the first reads all.

## Limits

- Long calls without edges clear nothing, so beside them oversleeping [could add steps](bugs/oversleep-joins-network-finding.md) to a network finding.
- A what-if with a `--slow-comm` of some ranks or steps, `--mend`, `--shorten`, `--trim`, `--remove-stall` or model costs pays for both passes at its first such question, [unless its calls are too short to matter](cost-of-measuring.md).
