# Threads that share a core passed for efficient

**Found by** a tester (a model). GROMACS with each rank's three threads on one core is 2.5 times slower, and was called 89 to 97% efficient.

**Cause.** Threads are not recorded, so any time outside MPI counts as work.

**Fixed** by a narrower sentence. The command and the page call it the efficiency of MPI alone, and name shared cores. The JSON has `"scope": "mpi_alone"`.

`diagnose` has since come to [find shared cores](../inside-a-rank.md) in recordings.

**Test.** `sums::efficiencies_tell_imbalance_from_serialisation_from_transfer`.
