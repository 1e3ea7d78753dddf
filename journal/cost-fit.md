# Fitting costs that agree with the trace

## The problem

The first fit sampled single messages by hash, and took a low quantile of "end of the receiving call
less start of the send" for each size. In a wait-all that is right only for the message that came last.
For the rest it is the time of another message, so mixed sizes gave G = 0 and L = 37 us for a true 0.1 ns
and 2 us. On FD4, a real trace of 1,024 ranks, the line came out implausible, and the defaults were used
without a word.

Anchoring hid this from every as-recorded run. It showed only in what-ifs: an edge that costs too much
eats slack, so "halos 20% slower" came out as +9 ms for a true +41 us.

## Whole calls

Knowing which message came last needs every message of the call, with both of its sides.

| Option | Why not, or what it costs |
|---|---|
| Lower hull of all single messages | A size that never comes last still pulls the line up to itself |
| Only the largest message of each call | Wrong whenever a small one is sent late |
| Sample by receiver and place on the channel | Irregular jobs, and all sends, are left incomplete |
| **Sample whole calls on 128 ranks, then read their partners** | One more survey, of those partners alone |

Which message came last depends on the costs, so the two are improved in turn, four times, from two starts.
The start with G too small has a stable wrong answer (the latest small message explains everything), so
the other start puts all time into bytes.

Sixty programs that the rules were not adjusted on: output servers, mixed wait-alls, blocking pairs and
random peers, with L from 0.8 to 9 us and G from 0.04 to 0.8 ns. Each is compared with its disturbed twin,
`bandwidth` only where each node has one rank.

| Off by over 5% of the change | Single messages | Whole calls |
|---|---|---|
| `--slow-comm by=20%` | 14 | 1 |
| `--network bandwidth=50%` | 17 | 4 |

The worst that is left is 37%, where calls only ever wait for one size; L is then reported as a default.
The other misses come from the handshake, below.

## The handshake

Anchored costs charged a rendezvous three crossings of the wire, and model costs one. Both now use one
function with three. The sender also lacked an edge from its own post, so a stream of large sends to
waiting receivers did not notice the network at all.

Assuming three crossings where a machine has one was a wrong guess of its own: G came out 2L/n too low,
and once G was right the edges cost too much, and `--slow-comm` was 45% too high. So three protocols are
fitted, and the handshake is dropped from the prices only if that clearly wins. Ranks that swap one large
size look the same with no handshake as with one whose sender waits for the arrival. There the G nearer
the default is taken, which was up to 23% off in a prediction above.

A symmetric exchange never shows a send held by its receiver alone, so an eager limit of 4,096 stayed at
65,535 and latency counted once instead of three times. Lower limits are now tried against the flights.

## FD4

Nearly all of its unexplained time is one wait-all. In the ghost exchange every rank receives about
8 MB at once, and the median call ends 186 ms after its last partner posted: 23 ns a byte. In block
migration, which few ranks do at a time, the same network takes 2 to 4 ns. No one G describes both.

| Fit | G, ns | Unexplained | `bandwidth=50%`, mean step | `--costs model` |
|---|---|---|---|---|
| Defaults | 0.1 | 9.7% | | |
| Least mean error | 90 | 4.2% | +363% | +499% |
| Too slow counts three times | 3.6 | 15.7% | +8.6% | -29% |
| **That, and crowding** | 3.6, and 12.8 a byte of the whole call | 6.3% | +27% | |

The second row has the best figure for unexplained time and the worst answers, since it charges the
crowded rate to every lone message. The rule that blames a wait on a partner's entry was also changed
before the last row, so its share compares only roughly.

Crowding moves the usual part of such a call's excess from its residual into *all* its edges. Into the
last edge alone, removing that sender's delay would have given the whole excess back. It is kept to four
bits so that calls share links, and to the median so that a network that is slow for a while stays
something to blame. What remains is the scatter about that median, and all-gathers that take 1.3% of all
time. FD4 cannot be run again, so +27% is checked only on a made-up machine, and the answer says that it
is an assumption.

## Rounding

`bandwidth=50%` was 9 to 15% off on a 16-byte allreduce. Both sides were wrong. For a true 1.6 ns a round
the generator added round(3.2) - round(1.6) = 1, and the engine floor(3.0) - floor(1.5) = 2. Now a cost is
summed in femtoseconds and rounded once. Doing only that in the generator left its 256-byte halos gaining
25 ns for 25.6, so its phases take turns at rounding up. At most 1.05% is left: LogGP's uncharged first byte,
and half a nanosecond an edge. Carrying the rest from edge to edge would remove the second, but then a
cost would depend on the order of events.

## Counting a collective's rounds

`--network` missed by over 10% of the change on 47 of the judge's 99 programs. On 156 others, 62 missed:

| Cause | Does the trace show it? |
|---|---|
| The collective crosses the network in every round, and the model only in log2 of the nodes | Yes, in its length, once messages have given L |
| The job has only collectives, so L and G were defaults | L, but only for an assumed algorithm |
| A sparse all-to-all was neither sampled nor given a handshake | Yes |
| A slower network made the model switch to another algorithm, as no library would | It needs no evidence |
| One size of message, so that G or L is a default | No |
| Transfers hidden behind compute, which the change uncovers | No |

| Option | Misses of 156 | Median error |
|---|---|---|
| One assumed algorithm | 62 | 3.5% |
| Choose among four by the lengths of 8 or more calls; the other mends above | 36 | 0.7% |
| **The same from any number of calls** | 29 | 0.3% |

A job's one closing allreduce is often the only evidence there is, and a stall seldom happens to be within
20% of another algorithm's time. Each of the 29 answers says that it rests on something the trace cannot tell, but
so do 77 that were right.

Two designs were argued against and not built. Counting rounds call by call would follow a tree's shape,
but noise only adds time, so on a real machine every call would look flat; and links that depend on times
cannot be shared by a loop's windows. A range for the answer needs two more passes with the least and the greatest
reading, since the change is convex in the costs and one pass bounds it on one side only.

A wrong guess: when L came from the collectives themselves, the better-fitting algorithm was at first called
proven. Three rounds of 1.5 us and one of 3.6 us differ only by overheads, which were defaults too.

## Real TCP

The kernel here has no `netem`, so only bandwidth could be changed, with a token bucket on each of four network
namespaces. For LAMMPS at 400 Mbit/s the fit gave 18.2 to 19.0 ns a byte, for a nominal 20, and the
prediction for 200 Mbit/s was 7% too high in three rounds and 23% in nine, on an overloaded machine. The Fortran example's
messages pass the bucket in one burst, G stays a default, and the run says so.

It also showed a fault that no executor had. S came out as 28,272 for Open MPI's 65,536, since with an
overhead of 10 us most eager sends happen to outlast their receive's post. Such sends now count only as far as
they are commoner than among the sizes known to be eager. All nine recordings then gave 65,535.

## What is left of FD4

Of the 6.3%, 81% is the ghost exchange's wait-all and 13% block migration, and the health report now says so. The
time from the last send to the end of that wait hardly depends on the call's own bytes: 177 ms for 7.9 MB with
one rank a node, and 223 ms for 3.7 MB with eight. Ranks that share a node take in four times the bytes
between them and need only a quarter longer, so the queue does not seem to be at the node's card, but in something that all share.
Crowding by the call's own bytes cannot describe that, and what is left is its scatter.

## A scan's own rounds

On new seeds, one `--remove-stall` gave back nothing of 5.3 ms. In a pipeline the lower ranks have long entered a scan, so
its edge explains none of its 64 us. The call then counted as far over its cost, and got an edge from whichever
higher rank happened to enter just before it ended. A scan is now allowed its modelled rounds first, and that seed is right to
the microsecond. The published table was measured before this, and counts it as a miss.
