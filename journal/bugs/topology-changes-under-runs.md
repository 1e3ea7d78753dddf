# A trace's topology changed under its runs

**Found by** a tester (a model) that had not written the code.

**How it showed.** A second `restep` to the same name swapped a copy's topology. The same flags then gave the old run, and questions to that failed for good. A late call gave a new trace the topology of a deleted one of its name.

**Cause.** The topology came by a second commit, which looked only at the trace's own entry and not at what it had from its source. The rules for late calls took that commit for harmless.

**Fix.** `WithTopology` wraps the command that makes or joins the trace, so both stand or neither, under the rules for late calls of the inner one. It compares with the topology that the trace answers by.
The topology's hash is in a run's identity, in the key of a kept diagnosis, and in the stamp of a summary. So nothing from before a swap by 0.7.0 is given for the new topology. See [the design](../topologies.md).

**Tests.** `topologies` in `crates/control`, and `switches::nodes_goes_by_…` in `crates/cli`.

**Cost.** A run that 0.7.0 made before it swapped the topology keeps its totals, and refuses detail. During an upgrade, the bug stays for as long as servers of 0.7.0 do the work.
