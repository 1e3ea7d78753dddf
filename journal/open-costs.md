# Open costs and doubtful edges in the range

**Problem.** Five what-ifs gave a wrong figure with no range, or with one of no width. The ends of a range differed from the likeliest graph only in *which* edges a call has.
An edge's cost was always the one fit to all links, a file request had no edge, and `diagnose` never replayed an end.

| Bug | Was | Is | Truth |
|---|---|---|---|
| [Faster kernels uncover a halo](bugs/hidden-transfer-has-no-range.md) | 282 ms | 282 ms, in 242 to 599 | 282 or 522 |
| [A node's links are mended](bugs/repaired-link-gains-nothing.md) | Gains 1.5 ms | 30.1 ms, in 28.6 to 30.2 | 30.6 |
| [A delay before a local collective](bugs/local-collective-holds.md) | Costs 12 ms | 0 to 12 ms | 0 or 12 |
| [Slower writes behind tests](bugs/tests-before-a-wait-hide-slow-io.md) | 1,000 ms | 1,098 ms, in 1,000 to 1,100 | 1,098 to 1,100 |
| [A slow sender beside a write](bugs/diagnose-prices-one-reading-of-a-file-wait.md) | Gains 240 ms | A range from 0 | 0 or 240 |

## Design

- **Other costs at the ends** (`graph/src/window/readings.rs`). A call whose costs are open gets its edges priced anew for each end, and the residual that then gives its recorded end.
  A hidden transfer is cheapest at the low end and dearest at the high end. Its bound is the quickest like flight, since no transfer outlasts the call that closes it.
- **A slow call's time goes into its edges at both ends.** As a residual it lasts after the call's start, and as an edge after its cause's. Neither reading is always the longer, and a faster network needs the second at the low end, a slower one at the high end. The likeliest graph keeps the first.
- **Slow nodes get their own L and G** (`graph/src/fit/transfers.rs`), in the likeliest graph. `--network` applies its change to those (`sim/src/link_change.rs`), so `bandwidth=10GB/s` mends a node as `bandwidth=1000%` does.
- **Calls that need not synchronise** are in doubt unless the survey saw that function's members leave together, and never one leave early. That is decided once a trace, so windows do not matter, and a job whose fences are seen to hold keeps its cuts.
- **File requests reach the chunks** as a send to nobody, which 0.6.0 can read. So a request has an edge from its post, and a wait that ends one beside large messages is known.
- **`diagnose` replays each finding of compute at both ends,** in the segments that have any. A finding of time in calls is left out: an end may have that time in an edge, which its mend does not reach.

## What each part gains

The judge's `Remedy` records a job with a handicap, and asks for the gain of removing it. A range holds if the truth is within a twentieth of the change of it.
Seeds 139000000..139000399 were used for tuning.

Each part was switched off in turn, before the last three changes to the search for slow nodes and one to farms' ranges. The counts are of ranges that hold.

| With | Quicker overlapped work | All compute quicker | More bandwidth | A node's bandwidth | A node's latency |
|---|---|---|---|---|---|
| None of the three | 67 of 74 | 78 of 80 | 63 of 68 | 8 of 56 | 12 of 66 |
| Hidden transfers alone | 73 | 80 | 64 | 8 | 12 |
| Slow calls' open time alone | 68 | 78 | 63 | 35 | 48 |
| Slow nodes alone | 67 | 78 | 63 | 51 | 42 |
| All three | 73 | 80 | 66 | 53 | 60 |

Slow nodes also cut the figures for a node's bandwidth that are over 10% off from 51 to 8. Seeds 139001000..139001999 were then looked at for one more change. On 139002000..139002999, to which nothing was adjusted:

| Change | Holds | Figure over 10% off | Median width, of the change |
|---|---|---|---|
| Quicker overlapped work | 178 of 180 | 15 | 7% |
| All compute quicker | 200 of 200 | 2 | 0% |
| More bandwidth | 144 of 146 | 39 | 28 to 39% |
| A node's bandwidth mended | 112 of 122 | 26 | 38 to 90% |
| A node's latency mended | 149 of 177 | 128 | 98 to 100% |

Of those 1,000 programs on sound machines, 6 got a slow node. Slower networks held in 390 of 394 (6300000..6300599), with a median width of 48%. On 6100000..6100299 the first version left their width at 43%.

**Cost.** In development builds on a loaded machine, generating and building took 1.8 and 2.0 CPU seconds before and 2.0 after for `ocean`, 9.0 and 9.9 against 9.5 and 9.6 for `solver`, and 1.6 and 1.4 against 1.6 for `coupled`. None of them got ends.
`diagnose` of four small real traces took 0.06 to 0.14 s before and 0.09 to 0.16 after, with the same gains and ranges. No large real trace on several nodes was timed.

## What failed

- **Slow nodes against the fit.** The fit follows the calls that waited, and in a job that hides its sound links those all waited for the slow node. The fit was then the slow node's, and no node stood out. Nodes are now compared with the quickest flights, and the fit is made again without them.
- **Only calls far over their cost** (by 4 us and the whole cost) had open time. That misses links that are under twice as slow. The bar is now 20 us and an eighth, and templates keep it too.
- **Open time as latency, with the edge's own crossings.** One line for a node gives a rendezvous's three edges the same time for bytes, so only about 0.6 of the gain was in the range. A message's open time may now cross three times.
- **Leaving out every flight on a node beside one as large between nodes.** It mended a fit that had given the network's 1.6 ns a byte to shared memory (0.003 of the gain), but spoilt jobs whose node is the slower path. Now the line between nodes must explain the call too.
- **A range for findings from a twentieth's difference** at an end gave ranges to 11 of 57 ordinary findings, over the judge's bar. A gain without a range claims a tenth, so that is the bar.
- **Not built: a sample from every node.** At 65,536 ranks the leader would hold about 800 MB of it, by estimate. A node that the sample misses has open time, so its range is wide and its figure is the fit's.
- **Not deleted: the margins** `unsure_waits_ns` and `file_pauses_ns`. Stored chunks, OTF2 and Paraver have no file requests, and only the margins cover them.

## What remains

The range of one node's mended links held in 87% then, and [now does in over 99%](bugs/repaired-link-gains-nothing.md). All its misses promised too little. Those of earlier seeds that were examined had one of three causes:
a call's excess was under 20 us and an eighth of its cost, a small job's fit had taken the slow node's costs for all links', or a node's own line had taken latency for bandwidth.
