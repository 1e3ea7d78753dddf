# Changes at a switch are priced by one fit for all links

**Found by** a tester (a model) that had not written the code, with halos whose true costs are known.

| What-if | True, ms | 0.7.0 | With the first fix |
|---|---|---|---|
| Mend the switch that `diagnose` named, from 211.9 | 164.1 | 211.5, in a range 0.2 wide | 211.6 (159.6 to 211.6) |
| A tenth of one switch's bandwidth, from 175.3 | 296.2 | 252 (242 to 261) | 251.7 (223.5 to 344.6) |
| `--place` all ranks under one switch, from 178.7 | 164.1 | 178.7, with no word | 178.7, with a note that switches are not priced |

**Cause.** The change was taken from the costs that are fitted to all links between nodes. A slow switch's extra time is not in that fit. It lies in the residuals of the calls that waited, which no change of a cost reached.

**The first fix, of ranges.** Each end of the range now prices a switch's links as it prices one node's (`sim/src/link_change.rs`): under every rival fit, and at the low end with the slow calls' unexplained time. The first try gave that time only to the edges through the switch, and the range still missed, since a call's other edges held it just as long. They now lose it too.

**The second, of figures.** The build knows no topology, which can also come later. So a changed graph's survey fits [each route](../../crates/sim/RESHAPE.md#routes) to its own flights, and tiles are anchored anew as they are read.
Flags for one switch are now joined before they apply, so `+50us` and `-50us` cancel.

| Option | Result |
|---|---|
| Use slow nodes' own costs for the figure | Not built. It misses uplinks, spines and spells, and any switch outside the 128 sampled ranks |
| Move a share of each residual in the edit | Not built. An edit serves all windows of one shape, and the slow part of a call depends on its times |
| Fit only links between nodes | A mend gained 1.3 ms for 26.5. The build had given the switch's 300 us to the message on the node that each wait also ended. That path is now held to its quickest flights too |
| Call a route slow if three in four of its waits are unexplained | It missed far links under uneven load. The test is now that none of its flights is quick |
| Take a hidden route's quickest flight for its cost | A placement gained 0.7 ms for 8.8. That flight is only a ceiling, so it now serves the high end alone |

The tester's three cases now give 164.1, 291.1 and 164.2 ms. These are 120 fresh jobs from an exact simulator, with five kinds of halo, one to three sizes, even and uneven loads, and slow leaves, uplinks, spines and cables.
Each cell has the figures within a tenth of the change, and then those that are so or whose range holds.

| What-if | Jobs | 0.7.0 | First fix | Second |
|---|---|---|---|---|
| Mend a switch | 60 | 6, 6 | 6, 46 | 51, 57 |
| Slow a sound one | 18 | 12, 16 | 12, 17 | 12, 17 |
| Slow a slow one | 17 | 8, 11 | 8, 13 | 14, 16 |
| Place under other switches | 25 | 12, 17 | 12, 17 | 16, 22 |

Three ranges that had held then missed, by under half a millisecond. So the low end now keeps its own reading of a slow call, and gives a handshake none of a farther route's time.

**A regression**, found by a tester (a model). Its large messages paid a slow switch's latency three times, in a handshake, and the line through two sizes took that for bytes. A quarter of the bandwidth cost 171 ms, for a true 74.
Such a multiple is now read as latency, and any other line has a second reading with that much less time for bytes.

**Another:** beside one slow switch or node, a placement gave that part's time to a whole level, and invented losses of up to a third. That part is undone: levels count only where they explain nearly all calls.

**Left.** A placement away from a slow switch keeps its time. A figure is still too low where every call has a message on the slow route and it was slow only for a spell, since that looks like a slower network. A job of only collectives has no flights, and keeps the one fit.
A collective's figure goes by the model's count of rounds between nodes.

**Cost.** A what-if of a switch, or a placement with a topology, first reads the single events of up to 4 million events, or of 8 windows. Where a route differs from the fit, its passes read all single events too.
On 2.2 million events, with development builds on a busy machine, three runs took 0.62 to 0.67 s of CPU for a sound switch, from 0.34 to 0.38. For a slow one they took 4.5 to 4.7 s, from 1.0 to 1.3.
The serial chain has one more question, whose answers have up to about 300 KB from each of 8 holders. As a prediction, that adds 0.1 s on 300 machines, besides one window's reading. The passes are shared out as before.

**Tests.** `switches::mending_a_switch_gives_the_sound_job` and `switches::a_placement_under_one_switch_is_rid_of_the_far_links_once_the_trace_has_a_topology` in `crates/cli`.
