# Persistent neighbourhood collectives were paired by their starts (fixed)

**Found by** a tester (a model) that had not written the code.

**It showed** as moved calls and a wait of 20 ms in a call of 2 ms, when two ranks started two of them in different orders. MPI 4.0, section 6.13, allows that.

**Cause.** Other persistent collectives had a communicator's number each, but these shared one.

**Fix.** Each has its own, by the order in which they were made. They are counted apart from the others, since a member with no neighbour
records no part of them. An `MPI_Alltoallv_init` between two groups, which is recorded as messages too, now names its communicator even if it has none.

**Test.** `record::calls::persistent_collectives_match_in_the_order_in_which_they_were_made`.

**Cost.** Recordings of earlier releases keep their pairing, since their chunks do not say which request a start was of.
