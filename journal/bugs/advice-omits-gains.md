# `advise` omitted or understated a gain

**Found by** a tester (a model) that had not written the code. These came with, or were left by, the fixes of [advice-differs-from-its-run](advice-differs-from-its-run.md) and [advice-misleads](advice-misleads.md).

| How it showed | Cause | Fix |
|---|---|---|
| One lone sum beside eight had the packing go untried, though it gains 22%. A ninth in some steps made it advice for a solver | One size had to divide every count of a function | One size serves all communicators, by the steps that have most of the calls. The flags leave out those with fewer, and what is left over joins the last call |
| For a load that grows on the same ranks, fixed weights gained "no more than about 24 ms", and really 167 | The bound left out all delays of single steps | It leaves out only the stalls' steps. Where it reaches the gain, the line says to try weights first. It is no longer called a bound, since weights can also relieve a few ranks among which a load wanders |
| A long job with wildcard receives only in its early steps was told to remove its barriers with no condition | Only the surveyed middle was asked for messages | The condition goes only if the whole trace was read, and has no message |

`--drop keep=` could not select a communicator, so it dropped the lone sum too. It now takes `comm=`, with the number that tiles have for one.
Where only the middle of a long job is surveyed, its steps cannot be listed. A communicator is then taken only if few of its calls lie in steps with too few, and the line says that those are not made.

**Failed attempt.** A try for each communicator's own size, in the steps that it divides. A second tester found five regressions: models side by side hid each other's gain, members' odd steps left no step at all, cheap steps outvoted a solver, and a long job was told to drop its lone sums.

**Cost.** The question on loads carries the stalls' steps, and returns two numbers a region for one.

**Tests.** Those of `advice/counts.rs`. In `crates/cli/tests/cli/advice.rs`: `sums_are_packed_beside_those_that_cannot_be`, `weights_get_no_low_bound_for_a_load_that_grows_on_one_rank`, `messages_outside_the_steps_that_were_read_may_have_wildcards_too`.
