# A scan held only the higher ranks

**Found by** a tester of the connectors (a model) that had not written the code.

**It showed** under MPICH as 0 ms predicted for a measured 300, with the last rank of an `MPI_Scan` or `MPI_Exscan` delayed.

**Cause.** MPICH exchanges in both directions, and a scan had edges from lower ranks only.

**Fix.** Under MPICH a scan waits for every member, by [the same means](large-collective-holds-nobody.md) as a large rooted collective. So does a long reduce,
which measured the same.

**Test.** `habits::a_scan_holds_lower_ranks_under_mpich_alone`, in `crates/graph`.

**Cost.** Other digests for such recordings.
