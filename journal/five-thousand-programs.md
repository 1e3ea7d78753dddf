# The answers on 5,000 fresh programs

Seeds 52000000..52004999 ran once, at commit `72d2a609`, through `diagnose` and through `stalls` and `why`. [The manual](../docs/accuracy.md) has the counts.
The aims were no rejected claim, every costly culprit in a finding, no clean job with a fault, and "cannot tell" under 1%. The fourth was met, and the second but for four slower networks.

## Rejected claims, both fixed

| Seed | Claim | Cause | Change |
|---|---|---|---|
| 52003088 | `exclude` a host | One region was slower in steps 19..31 and the other in 29..54. Steps were counted by rank, so that passed for "slower in all its work" | Each region must be slower in most of the finding's steps |
| 52001329 | A reduce waited for an inner rank of its tree | The clocks were estimated. The call seemed to end 0.4 ms before that rank entered it, so the build tied it to the rank's entry into the reduce before | Under estimated clocks such a hop is `unlinked`. The edge stays in the graph |

The tests are the last two in `crates/blame/tests/blame/judged.rs`. The block was not run again.

## Misses that are true statements, and were left

| Seeds | What happens |
|---|---|
| 52003086 (a clean job), 52000755, 52001353 | Ranks that poll lose time in their calls for a stretch of steps. The finding has the measured time and both readings: a slower network, or sleep between polls |
| 52001733 | All ranks drift, and one rank's calls take longer in the early steps. The finding states that time |
| 52001030, 52004071, 52004797, 52004973 | A slower network has no finding. All four programs poll, and have another fault in those steps |
| 52000743, 52001254, 52002792, 52003213 | An entry names a rank's measured excess that was not planted |
| 52003298 | Under drifting clocks, a wait in a collective write is told as time lost in it. The sentence says that the clocks are estimated |
| 52003481, 52003960 | `stalls` lists nothing for 5 us more latency. A step of usual length is healthy while a rank of a coupled job stalls |

## Faults planted in real traces

Of seeds 65000..65099, MITgcm has 1 fault in 100 not priced, LAMMPS on 8 ranks 3, and LAMMPS on 4 ranks 12. That last recording loses 271 ms of its own,
and its ranks' paces differ by 40% for hundreds of steps. A planted slowdown of all ranks then shares its finding with the recording's own, or seems to be that of the two slower ranks.
A rule for that would fit one recording, so none was added.

## The size of `blame`

The aim was 9,000 lines. Its source has about 13,400, of which some 11,000 are code and about 100 are tests. A search for repeated runs of four lines found only
declarations, and no public function is unused. Reading most of it found one function, one constant and two wrappers to delete.
`diagnose` has 3,600 lines, `why` 3,400 and `stalls` 600. The rest is waits, maps, exports, caches and the spreading of work, which the aim had counted too.
The modules of `diagnose` no longer import each other in a circle. `Run` and the modules that add its methods still do, since a `Run` holds the cluster that performs their tasks.
