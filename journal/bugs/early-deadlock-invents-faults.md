# A job that deadlocked in its first steps got faults that it never had

**Found by** a tester (a model) that had not written the code. An unmarked job deadlocks in its first or second step. `diagnose` added stalls of an innocent rank, or a slowdown of 97.6%. The deadlock itself was named rightly.

**Cause.** With under three rounds of the time loop, the finder takes an inner loop's rounds for the steps. Those that hold the rest of a time step then look long. Their rows are also those of a stall.

**Fix.** In a trace that was cut off, `blame/src/openings.rs` finds the steps that may open a longer round: the first, and those with a call or a region that comes under three times. A lone other step that is long like one of those, in the same region, counts too, since an outer loop need make no call.
None but the first counts if the job went on for two more rounds of that length.

What most ranks compute longer there is in no finding and not in `lost_ns`. It is a doubt with both readings, and `why` says "work or a stall". What a few ranks compute longer there keeps its price, and gets both readings.
It stays a stall, unless it is less than the work that all have there, or in a start-up of over a third of the run. Losses in other steps, and those that last, are faults as before.

**Failed attempt.** The first fix did not ask whether the loop would have come again, paired steps by their size alone, and made a `bottleneck` of any rank's delay in such a step.
A tester (a model) showed that a stall after a long job's one checkpoint then raised no alert, and that a warm-up hid a pause in step 20 of 200.

**Not chosen.** Making such a trace one step would have hidden the real stalls of every short killed job. Comparing only steps with the same calls misses the first step, whose opening work comes before any call.

**Left.** Work that ends a time step with no call or region of its own, and comes only once, has the rows of a pause and is told as one.

**Cost.** A pause of all ranks' compute in such a step of a killed or running job is now a doubt, with no flags and no alert. One pass over the table's medians finds the openings, and only for such traces.

**Tests.** Those of `openings` in `crates/blame`.
