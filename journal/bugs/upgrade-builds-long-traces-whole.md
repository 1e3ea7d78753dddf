# The upgrade from 0.5.0 gave long traces another timeline

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** another digest for an upgraded trace of 20 s or more than for a fresh import, and a refusal of `why` for every earlier what-if on it.

**Cause.** What any earlier release had built was built again as a whole, and with the earlier rules for clocks. That is right for releases before 0.5, but 0.5.0 already built forward. The stored test traces were all too short to show it.

**Fix.** Those rules apply only if the trace, or one that shares its events, has had a graph of before version 5. What an earlier release accepted is still never refused.

**Test.** `forward::a_long_trace_of_an_earlier_release_is_built_as_that_built_it`, in `crates/graph`. The tester's two scripts, which run 0.5.0 itself, hold too.

**Cost.** Not measured. A `restep` that 0.5.0 made of an older trace, since deleted, is now built forward. Its runs may keep only their summaries.
