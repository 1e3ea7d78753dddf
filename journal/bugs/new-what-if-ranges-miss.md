# Ranges of changed programs miss (open)

**Found by** the judge. Among programs 200000155..200000354, the range or a tenth holds for 52 of 56 overlaps of collectives, 66 of 69 drops, 39 of 40 overlaps of exchanges and all 32 merges. The aim is 98%.

**Cause,** as far as one program was traced. In 200000278, 219 inner ranks of a reduce's tree wait about 20 us for their children. That is too brief for an edge, so it stays in the residual.
`--drop` removes it, and is exact there. `--overlap` moves a residual only with its call's edges, so a call that has none still blocks. All four missed overlaps of collectives have a reduce or a gather.

**Likely fix.** At the low end, a started collective with no edges loses its residual. In the drop of 200000343, the error lies in probes that wait, and was not traced further.

**Test.** None. `ripplecast-judge changes BINARY 200000278..200000278` shows it.
