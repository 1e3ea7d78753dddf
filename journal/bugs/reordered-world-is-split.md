# A world that a tool reordered was recorded as two communicators

**Found by** a tester (a model) that had not written the code, when it checked the fix of [reordered-world-gets-wrong-rounds](reordered-world-gets-wrong-rounds.md).

**It showed** under a profiling tool that reverses the ranks and does not wrap `MPI_Barrier`. A barrier of four ranks became two of two, so two delays of 1 s cost 1 s. Another such job was refused as cut off.

**Cause.** That fix gave a reordered world its own number. But a rank learns the order only in its first call that the tool passes on with another communicator, so ranks changed numbers at different times, or never.

**Fix.** A world of all ranks keeps its number in any order. A rank that learns of another order counts that, and one such count turns off trees and rounds for the whole trace.

**Tests.** `record::tools::ranks_that_never_learn_of_the_other_order_are_in_the_same_world` in `crates/cli`, and `habits::nor_in_a_world_that_one_rank_saw_reordered` in `crates/graph`.

**Cost.** The report has one more line for such a job. Collectives that the tool leaves in the real order lose their trees and rounds too.
