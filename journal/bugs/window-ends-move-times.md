# Where windows ended moved the times under model costs

**Found by** the project's own records, and shown by a tester of runs (a model) that had not written the code.

**It showed** under a timer of 10 us: 11,853 of a step's 12,008 events got other times when later steps were added.

**Cause.** Sends of one instant may depend on each other, so they took their NIC in the order of their levels, which count from a window's start.

**Fix.** The build gives each such send the length of the longest chain of ties that leads to it. That follows the dependencies too, and lies within the instant.

The records name two more corners, by reasoning alone: an early leaver of a scan with no places, and a tie across a cut. 300 seeds of the random traces, which have both kinds of call, showed neither.

**Test.** `model_costs::ties_at_cards_fall_alike_wherever_windows_end`, in `crates/sim`.

**Cost.** A field in a tile's actions, and other digests under model costs for such traces.
