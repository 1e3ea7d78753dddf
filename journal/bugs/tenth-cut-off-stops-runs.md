# A cut of a tenth of the machines can stop every run (a limit, and not fixed)

**Found by** the project's own records: [the simulation's](../spare-tiles.md) `outage` check, on 300 servers.

**Shows as** runs that wait until the cut heals, if the tenth has three of the five voters, or every holder of some tiles.
Questions have no spare tiles, and wait more often. No result changes.

**Cause.** Five voters tolerate two losses, and a tile has few copies, however large the cluster is.

**Tried.** Spare tiles, earlier, which left about 6% of such cuts by calculation. Nothing since.

**No fix is possible with a fixed number of copies.** A tenth of 30 machines can hold all three copies of a chunk, or a majority of five voters. The others then lack the trace, or could
contradict what the cut-off majority commits. To go on through any such cut, 300 machines would need 61 voters and 31 copies of everything. That was not tried.

**Outcome.** Waiting is the only right thing, so this is a limit in the list of promises. A tenth that fails together is usually a rack, and `--zone` survives that.
`ripplecast-seeded stoppage` cuts off three voters of 30 servers, or every keeper of some tiles. Within 2 s the client has the cause, and afterwards the same digest.
