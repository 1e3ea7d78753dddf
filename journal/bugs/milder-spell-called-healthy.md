# A slow node's milder spell was called healthy

**Found by** a tester with programs of its own (a model) that had not written the code. A node was 60% slow, and 20% in steps 201..239. `why --step 220` said "healthy", and
`diagnose --steps` that the node computed "0 ns more". 0.5.0 named it.

**Cause.** [A fix](healthy-step-in-a-lull-blamed.md) took any step with under half of the level for one in which the rank kept up. And lulls were in no evidence.

**Fix.** A rank kept up only if it was within its peers' scatter, in that step and in the median of the nine around it. A tester of the fix (a model) showed that one step alone does not tell under 3% of scatter. `why` gives what it lost in that step, and a finding that lies mostly in lulls has them as evidence.

**Test.** `denials::a_slow_node_is_named_with_what_it_loses_in_a_milder_spell`, and `scatter_clears_no_slow_rank`.

**Cost.** Not measured. One look-up for each level.
