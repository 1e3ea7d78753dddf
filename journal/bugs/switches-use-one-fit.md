# Changes at a switch are priced by one fit for all links (open)

**Found by** a tester (a model) that had not written the code, with halos whose true costs are known. **The ranges are fixed, and the figures are not.**

| What-if | True, ms | 0.7.0 | Now |
|---|---|---|---|
| Mend the switch that `diagnose` named, from 211.9 | 164.1 | 211.5, in a range 0.2 wide | 211.6 (159.6 to 211.6) |
| A tenth of one switch's bandwidth, from 175.3 | 296.2 | 252 (242 to 261) | 251.7 (223.5 to 344.6) |
| `--place` all ranks under one switch, from 178.7 | 164.1 | 178.7, with no word | 178.7, with a note that switches are not priced |

**Cause.** The change was taken from the costs that are fitted to all links between nodes. A slow switch's extra time is not in that fit. It lies in the residuals of the calls that waited, which no change of a cost reached.

**What was done.** Each end of the range now prices a switch's links as it prices one node's (`sim/src/link_change.rs`): under every rival fit, and at the low end with the slow calls' unexplained time. The first try gave that time only to the edges through the switch, and the range still missed, since a call's other edges held it just as long. They now lose it too.

**Left.** The figure for a mended switch is still next to nothing, and a placement still has two kinds of link. Both need costs that are fitted for each switch and for each number of hops, from the flights that `blame/src/switches.rs` already sorts by path.

**Cost.** Two more prices for each kind of link, which are remembered. It was not timed.

**Tests.** `switches::the_range_of_a_mended_switch_holds_the_sound_job` in `crates/cli`, and the expected failures under this name.
