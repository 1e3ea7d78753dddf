# The first steps of a real trace did not import

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** a refusal as a cycle, or for collectives that do not line up, of steps 1..3 of `mitgcm-12-eztrace`.

**Cause.** That of [the early excerpt](early-excerpt.md), with a collective in place of a message.

**Fix.** The same.

**Test.** `exports::the_first_steps_of_a_real_trace_import_though_a_collective_crosses_their_start`.

**Cost.** The same.
