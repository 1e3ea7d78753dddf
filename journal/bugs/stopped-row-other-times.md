# A `stopped` row came back with other times

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** a call 300 ms shorter in the export, and a `stopped` row of 300 ms that had been imported with no length.

**Cause.** The graph moves time off the CPU from the call into its mark, and the export wrote the graph's times.

**Fix.** A table gives that time back to the call, if the mark had no length. Perfetto and GOAL keep it apart, as a slice and a `calc`.

**Test.** `exports::time_off_the_cpu_comes_back_in_the_call_that_had_it`.

**Cost.** Each event's parts are copied once on their way out. That was not timed.
