# bandwidth=+1GB/s set the bandwidth to 1 GB/s

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** +467% for what was meant as more bandwidth, since `latency=+1us` adds.

**Cause.** A number may have a sign, and the settings that cannot add dropped it. `--loggp L=+1us` did the same.

**Fix.** They refuse it.

**Test.** `scenarios::mistakes_are_named`.

**Cost.** An earlier run with such a flag keeps its summaries, and cannot be run again as it was written.
