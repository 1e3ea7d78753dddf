# The command of 0.5.0 could not read a new cause

**Found by** a tester of the operator's tools (a model) that had not written the code. On upgraded servers its `why` failed with "unknown variant `unmodelled_calls`".

**Cause.** It reads causes and states strictly, and the manual said to upgrade clients last.

**Settled as a break.** `unmodelled_calls`, `thread_io` and `silent` each replace a wrong answer, so the old words cannot be sent in their place. The manual and the changelog now have users take the new command first.
Seventeen of its commands were tried against servers of 0.5.0, and all worked. No test runs that release's command.

**Cost.** That order of steps.
