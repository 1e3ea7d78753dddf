# A stall before time 0 vanished from the Perfetto export

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** slices of no length for all that happened before time 0, which a table's origin or clock repair can give.

**Cause.** Perfetto has no negative times, and each was set to 0.

**Fix.** A run that starts before 0 is moved as a whole. Every export of one run moves by the same amount.

**Test.** `exports::perfetto_keeps_what_happened_before_time_zero`.

**Cost.** The viewer's times for such a run differ from the table's by the run's origin.
