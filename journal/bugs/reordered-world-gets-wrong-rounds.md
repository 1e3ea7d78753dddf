# Trees and rounds took ranks for places in any communicator of all ranks

**Found by** a tester (a model) that had not written the code, when it checked the fix of [collective-trees](collective-trees.md).

**It showed** on four ranks with a communicator in the order 0, 2, 1, 3. A delay of rank 0 between `MPI_Ibarrier` and its wait cost the real job about 730 ms, and 0 were predicted.

**Cause.** A communicator counted as the world if it had as many members. A trace does not give the order of any other, so the parity of rounds and MPICH's trees fell on the wrong members.
Samples of such a communicator could also rule out the world's own tree.

**Fix.** Both apply to the world alone. A world that a profiling tool reorders [gets neither](reordered-world-is-split.md). Only recordings name their library, so other traces get no shapes.

**Tests.** `habits::no_tree_or_rounds_are_assumed_in_another_communicator_than_the_world` in `crates/graph`.

**Cost.** A copy of the world and a persistent collective have numbers of their own, so they get no tree or rounds either.
