# Ranges of changed programs miss (open)

**Found by** the judge. Among programs 200000155..200000354, the range or a tenth held for 52 of 56 overlaps of collectives, 66 of 69 drops, 39 of 40 overlaps of exchanges and all 32 merges. The aim is 98%.

**One cause.** In 200000278, inner ranks of a reduce's tree wait about 20 us for their children. That is too brief for an edge, so it stays in the residual.
`--drop` removes it, and is exact there. `--overlap` moved a residual only with its call's edges, so a call that has none still blocked.

**Narrowed.** At the low end, a started collective with no edges loses its residual. Now 54 of those 56 hold, and their median range is 153% of the change, for 143%. Fresh seeds were not scored.

**Still open.** The other two have a gather, and were not traced. In the drop of 200000343 the error lies in probes that wait. `ripplecast-judge changes BINARY 200000230..200000343` shows what is left.

**Test.** `exchanges::the_low_end_hides_a_brief_wait_in_a_reduce` in `crates/cli`.
