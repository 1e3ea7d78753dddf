# `advise` omitted or understated a gain

**Found by** a tester (a model) that had not written the code. These came with, or were left by, the fixes of [advice-differs-from-its-run](advice-differs-from-its-run.md) and [advice-misleads](advice-misleads.md).

| How it showed | Cause | Fix |
|---|---|---|
| One lone sum beside eight had the packing go untried, though it gains 22%. A ninth in some steps made it advice for a solver | One size had to divide every count of a function | Each communicator gets the size that suits its usual step. The flags name the communicators and the steps that it suits |
| For a load that grows on the same ranks, fixed weights gained "no more than about 24 ms", and really 167 | The bound left out all delays of single steps | It leaves out only the stalls' steps. Where it reaches the gain, the line says to try weights first |
| A long job with wildcard receives only in its early steps was told to remove its barriers with no condition | Only the surveyed middle was asked for messages | The condition goes only if the whole trace was read, and has no message |

`--drop keep=` could not select a communicator, so it dropped the lone sum too. It now takes `comm=`, with the number that tiles have for one.
Where only the middle of a long job is surveyed, its odd steps cannot be listed. The line then says that what a step has left over is not made, as in its run.

**Cost.** The question on loads carries the stalls' steps, and returns two numbers a region for one.

**Tests.** In `crates/cli/tests/cli/advice.rs`: `sums_are_packed_beside_those_that_cannot_be`, `weights_get_no_low_bound_for_a_load_that_grows_on_one_rank`, `messages_outside_the_steps_that_were_read_may_have_wildcards_too`.
