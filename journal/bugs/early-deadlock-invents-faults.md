# A job that deadlocked in its first steps got faults that it never had

**Found by** a tester (a model) that had not written the code. An unmarked job deadlocks in its first or second step. `diagnose` added stalls of an innocent rank, or a slowdown of 97.6%. The deadlock itself was named rightly.

**Cause.** With under three rounds of the time loop, the finder takes an inner loop's rounds for the steps. Those that hold the rest of a time step then look long. Their rows are also those of a stall.

**Fix.** In a trace that was cut off, `blame/src/openings.rs` finds the steps that may open a longer round: the first, and those with a call that comes under three times. A lone other step that is long like one of those counts too, since an outer loop need make no call.
What most ranks compute longer there is in no finding and not in `lost_ns`. It is a doubt with both readings, and `why` says "work or a stall". What a few ranks compute longer there keeps its price, as a `bottleneck` with both readings. Losses in other steps, and those that last, are faults as before.

**Not chosen.** Making such a trace one step would have hidden the real stalls of every short killed job. Comparing only steps with the same calls misses the first step, whose opening work comes before any call.

**Cost.** A pause of all ranks' compute in such a step of a killed or running job is now a doubt, with no flags. One pass over the table's medians finds the openings, and only for such traces.

**Tests.** Those of `openings` in `crates/blame`.
