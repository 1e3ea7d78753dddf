# Calibrating model costs

## The problem

`--costs model` used the graph's fit, which is made for anchoring: the lower quartile of single flights. That is wrong
for a replay in two ways. Where ranks share a NIC, the flights already hold the queue, so G came out 16 times too high
and the replay queued the sends again: 88.7 ms for a true 24.4. And everything above the quartile, which anchoring keeps in
residuals, was lost. The run's note hid both, since it gave the error of the total, which is mostly start-up.

| Mean step against the recording | The graph's fit | Scaled by replay | And keeping a node's stalls |
|---|---|---|---|
| TraceR's stencil | +317% (total: +0.5%) | 0.00% | not needed |
| HPCC | -25% | 0.00% | not needed |
| FD4 | -29% | +0.16% | not needed |
| MITgcm under EZTrace | -7.8% | +0.01% | not needed |
| CASITA's Jacobi | -49% | -47.5%, at the limit of 64 times | -0.01% |
| SST/macro's coverage test | -67% | -62% | not tried: it spans nodes |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A second fit to the sampled calls, by means | The sample lacks the other sends of a node, so it cannot see a queue. A step also follows the slowest flight, not the mean |
| Replay at the end of every build | Every trace pays for a mode that few use, and at 65,536 ranks one try is a whole window on one server |
| Replay on each server of a run | All repeat the same work, and so does every question |
| **Replay when the first model run is submitted, and keep the factors in its spec** | That submit waits: FD4's first run took 3.0 s in all |

A step's length is one number, so it can fix one factor. Too long a step is blamed on the NIC, which only the model has.
Too short a step scales every cost alike, because that is the least that any single cost must be wrong by. The price is
that a cost which was right gets scaled too, and that the mean step's error no longer tests anything. The median still does: it
is +71% on the stencil, whose recorded steps differ by over twice for the same messages.

Fitting to the plain sum would let one 300 ms stall in the network multiply G. So steps far from the weighted median's
line are left out. That costs SST/macro's test its one 32 ms step, which is most of its mean.

## A wrong guess

The Jacobi trace was expected to have a poor G. Its 8 KB swaps take 9 us, or else 4 to 75 ms, on one node, and its compute has
pauses of the same lengths: the ranks seem to share a processor. No LogGPS cost describes that. Keeping such stalls always would
break the promise that `--loggp` prices every call, so they are kept only where scaling needs an implausible factor.

## A blocking call's overhead

A call's own time is replayed after its edges, so a blocking rendezvous paid o in its edge and again after it, and an
eager `Sendrecv` paid for its send after the arrival. Taking the call's own o off each of its edges gives
max(start + o, arrival) for both, with no new kind of edge.

## The two traces that stay wrong

Neither is a fault of the search. In SST/macro's test one alltoall takes 23.3 ms where the model has 0.3 ms of communication, and
its neighbours agree with the model. Without that stall the sum is right. Its small steps take 20 us against 5, of which only 1 us
follows any cost. The stencil's four steps send the same messages and take 779, 276, 1,311 and 335 us, so any model without
residuals gives one length for all. The calibration now keeps its own errors, and a run warns of them whatever else it changes.

## What the note claimed

A run said that the mean step's difference "is the model's error", and on most traces that is 0.00% by construction. It also said that
every call's recorded length was ignored, where Jacobi's stalls were kept. Each run now says that the sum was fitted, gives the error of
a typical step, which nothing was fitted to, and names kept stalls. `benches/targets.py` checked only the fitted mean, and now checks the median too.
