# As repair ended, status gave only part of a loss

**Found by** the fault test `faults::servers_that_return_late_on_each_others_addresses_are_not_taken_for_lost`, once, on a busy machine.

**It showed** after three servers were forgotten. With `under_replicated` at 0, status named one trace's lost chunks, and said that the other could not be checked.

**Cause**, by reading. A loss takes two counts in a row, and a status took three at most. A trace whose repair ended before the third was only suspected.

**Fix.** Where no copy is missing and all servers answer, a status counts up to ten times, until every trace is checked.

**Test.** `losses::tests::a_repair_that_ends_in_the_third_count_has_its_loss_confirmed` in `control`. The fault test is unchanged.

**Cost.** A status at the end of a repair may take up to seven more counts.
