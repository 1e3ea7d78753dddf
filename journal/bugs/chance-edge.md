# One coincidence made an edge

**Found by** a tester of the recorder (a model) that had not written the code.

**It showed** as a root of a small scatter that was predicted to wait 200 ms for a delayed leaf, in a few percent of the steps. The real root left after 1 ms.

**Cause.** Any call that was 4 us slow got an edge from a partner that had entered MPI just before its end. Among ranks in step, one often has.

**Fix.** The call must have waited 50 us, and under a known library longer than a slow transfer too. If the call is known to do without that partner,
by its size or because it left before that partner in another instance, it takes 20 ms, or 500 us under an unknown library. A floor alone would not do: a rank that loses its
core to its partner goes on just after that one enters MPI. With 20 ms for any library, a table's send that was plainly held for 1 ms lost its edge. Counting only the partner's last absence from MPI lost long waits for a busy receiver.

**Test.** `habits::one_coincidence_makes_no_edge_and_a_long_wait_does`, in `crates/graph`.

**Cost.** Shorter true waits of these kinds stay in the residual, and real traces get other digests.
