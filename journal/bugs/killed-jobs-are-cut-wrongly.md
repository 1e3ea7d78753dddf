# Killed jobs were cut at one step number

**Found by** a tester of reports and running jobs (a model) that had not written the code.

**How it showed.** A killed coupled job kept a tenth of its faster model, so a stall was "a slower network" and communication took 61% for none.
A server that polled through a hang kept all those polls, which were a fault "before that". In a snapshot, such polls fixed the run's length, so no mend gained anything.

**Cause.** `--partial` trimmed every group at the lowest finished number, and ranks without steps not at all. A snapshot cut those at a time, in the middle of a run of polls.

**Fix.** `graph/src/killed.rs`: unless all ranks end together at that number, the trace ends as a snapshot does. So does a recording whose last step lacks partners.
A rank without steps ends with its last call that posts or completes anything, in both.
Wrong clocks are repaired first, from the untrimmed trace. At first they were repaired only afterwards, so an import whose clocks were further apart than a step was still cut by number.
That remains only where no repair is found, or `--keep-clocks` forbids it.

**Tests.** `killed` in `crates/graph`.

**Cost.** Such a trace takes three or more further surveys. Wrong clocks add two, or three and a second estimate if it is cut by number after all. None of this was timed. Its graph and digests change when it is built again.
