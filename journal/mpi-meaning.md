# MPI's meaning, and a graph that depends on the trace alone

The first model knew plain sends, receives and nine collectives. Everything else was bent into those
or left as a fixed cost, and three of the graph's rules saw only their own window.

## New calls without a new chunk format

Chunks cannot be recomputed, so every addition is an appended enum variant. A chunk written by the
first release is kept as a test, and decodes and encodes to the same bytes.

| Call | Considered | Chosen |
|---|---|---|
| Sparse `Alltoallv` | Messages on a derived communicator. All ranks must then decide alike without talking, so a dense call of n ranks costs n parts on each | A collective part and a list of peers. Each rank decides alone |
| `Mprobe` | Posting the receive at the probe. A rendezvous would then not wait for `Mrecv` | The probe takes the number and the receive takes it over |
| `Buffer_detach` | Holding every buffered send open until it. One detach at a job's end would forfeit every cut | Only the sends among the last 8,192 events |
| Fences, MPI-IO, two groups | A barrier. Leaving early is legal, and would be "repaired" as a wrong clock | `Sync`, whose edge is dropped instead |
| Off the CPU in a call | Splitting the call where it happened. The recorder knows how long and not when, and a rank that sleeps while it waits would turn its wait into a fixed cost | Two events of no length after the call. The graph moves into the first only what is left of the call after its causes |

Late leavers of a collective get no edge from the frozen member. They may leave before it does, so its
end cannot be their cause, and the window after a cut allows a call one edge. `why` groups them instead.

## Held calls

The old rule looked at a partner's last 32 calls in the window, and one more that every rank carried
in. Carrying all 32 would have made it exact, at 32 slots a rank in a window of about 76 calls.

A slice already has the true end of a call that is still open. So the waiting call now chooses at each
window's end, and carries one suspect if it has any. That equals choosing once, given two changes: an
entry must come after the call's start and after its causes, so a cause in a later window rules out
everything carried; and suspects have one order, by how much of the wait their absence covers. The
order also mended a wrong answer: a peer that called MPI every 9 us used to beat one that had been away
all along.

## Ties

An edge of no length was dropped if its cause began the instant that another wait ended, since it might
close a cycle. Under a 1 us timer that is the usual case: a rank leaves its halo and enters the
allgather in one tick. Now all ties are kept, and only the least certain ones in a strongly connected
component are dropped. A trace without doubtful ties builds no such graph.

"A cycle lies in one instant, so in one window" was wrong. A cut divides an instant, and seed 176 of the
random programs, under a 10 us timer, lost an innocent edge only when no cut was there. Ties from
beyond a collective are now ruled out first. Seed 1046 of the damaged traces then showed a scan that
kept an edge only because its late member was in the next window.

| Built with several window sizes, and compared entry by entry after shaking every event | Differences |
|---|---|
| 1,500 seeds of random programs, with timers of 1 ns, 1 us and 10 us | 0 |
| Five real traces, one with repaired clocks | 0 |

Two corners remain by reasoning, and no test has shown them: a member that leaves a scan early on a
sub-communicator whose parts give no places, and a tie through another collective across a cut. Where
calls had to be shifted, only their ends are compared.

Build speed stayed within the noise of a busy machine: 3.1 against 2.9 M events a CPU second for
`ocean` at 4,096 ranks, and 1.6 against 1.6 for `hotspot`.

## Polling

Five thresholds by kind of pause missed a tight loop interrupted once for 20 us, and every loop that the
recorder saw, since it names the compute before a call `before X`.

| Rule | Fails on |
|---|---|
| A pause is waiting if it is small beside the whole loop | 100 blocks of 3 ms with tests between them |
| The loop's geometric mean pause is short | Two tests after each block of work |
| Credit for each poll | Work followed by a spin, whose polls pay for the work |
| **A pause is waiting if it is a habit, or at most four times the loop so far** | Many short pieces of work in the loop's own region |

These were weighed on paper, and only the last was built. A habit takes (pause / 128 us) squared
pauses, which passes near both of the old points, 4 polls of 200 us and 64 of 1 ms. It is a judgement,
and was not fitted. HPCC has 413 loops under the old rule and the new.

## Requests

The agent, the OTF2 reader and the table reader share one allocator of numbers, and all share
`PartKind::ends_request`. The trackers themselves stay apart, since they answer different questions:
which handle is which request, what a start turned out to be, whether a table is consistent, and which
half a wait closes.
