# Two ranks that were independent in one communicator lost their edge in all

**Found by** the project's own records, as a lead.

**It showed** in a trace whose root leaves the world's broadcast before rank 3 comes, which gets the data from rank 2. In a large broadcast of just those two ranks, a delay on rank 3 then did not hold the root. In such a job under MPICH, 0 ms a step were predicted for a measured 86, and now 81.

**Cause.** A pair that a sampled collective shows to be independent was noted by kind, root and size, and not by communicator. Each communicator has a tree of its own.

**Fix.** The communicator's set of members is part of the note. Its id was tried first, and [failed for copies](copied-communicator-false-hold.md).

**Test.** `habits::two_ranks_that_are_apart_in_one_communicator_still_wait_in_another`, in `crates/graph`.

**Cost.** A communicator with other members keeps the default edges unless its own calls rule them out. Such traces get other digests.
