# A farm's hang was charged to workers that had finished

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name. Of 28 real killed farms, this one named sound workers. It may not be the tester's.

**It showed** when one worker hung, and the others were dismissed and went on outside MPI. All four were named, so `nodes` could charge their hosts.

**Cause.** The master waits for any rank, and every rank that stood outside MPI counted as a cause of that wait.

**Fix.** The reports do not show which of several owes the message. So those are named that another rank is known to wait for, or that are stopped, in I/O or dead, or all if they stand on one line.
Otherwise none is, and the text lists them, the longest first.

**Test.** `a_farms_hang_is_not_charged_to_workers_that_may_have_been_dismissed` in `crates/hang`.

**Cost.** Two workers that both hang, on different lines or where stacks cannot be sampled, are listed and not named.
