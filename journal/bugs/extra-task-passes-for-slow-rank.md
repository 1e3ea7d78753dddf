# A worker with one more task is called slow

**Found by** a tester (a model) that had not written the code. Release 0.3.0 has it too.

**It shows** in a farm that deals 17 exactly equal tasks to 8 workers in each of 4 marked rounds. The same worker always gets the odd task, and is said to compute 50% longer than its peers.

**Cause.** Not traced. Its steps are compared, and not its tasks, and it really has more work in each.

**No fix was tried.**

**Outcome: fixed.** In [the loss table](../loss-table.md) more pieces are more work. Test:
`statements::a_worker_that_always_gets_one_more_task_is_not_slow`.
