# One allreduce of 8 kB hid scaled sizes

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** a trace in kB that was imported with no word of it.

**Cause.** One allreduce of size 8 outweighed any number of empty ones.

**Fix.** The more common kind decides.

**Test.** `paraver::sizes_that_may_be_scaled_are_refused_until_their_unit_is_given`.

**Cost.** None that was measured.
