# advice-differs-from-its-run

**Found by** a tester (a model) that had not written the code.

**How it showed.** Two models with one sum each were told to pack "2 a step", in a run with no sum left. Packing three sums in pairs gained 18 ms for a true 9. Packing sums of 8 MB gained 97 ms for 1.2. A call in every tenth step was "1 a step". `MPI_Reduce_scatter_block` was called `MPI_Allreduce`.

**Cause.** The words went by a sum of mean rates over ranks and communicators, while `--drop keep=2` counts in each step and communicator, makes no shorter last group, and drops the data. A function's name was made from its kind.

**Fix.** Calls are counted by rank, step and communicator, as the flag counts, and one `Change` gives the words, the flags and the time at stake.
- Sums are packed only in groups that divide every step's count, and only on ranks that have several. Otherwise the line says that calls are left out, as its run does.
- The packed call is lengthened by `--slow-comm`, by the share of its time that the fitted network gives to bytes. Adding the network's own time for them was tried first: on one node, with no message to fit from, it was half the truth.
- A line names the kind of collective, and the share of the steps that have it.

**Not built.** A setting of `--drop` that carries the bytes. It would price unequal sums one by one, where this takes their mean, and the run's exported sizes would be the packed ones.

**Cost.** The survey keeps a count for each site, rank and step that it reads.

**Tests.** `crates/cli/tests/cli/advice.rs`: `packing_leaves_no_sum_out`, `packing_does_not_pay_where_the_bytes_take_the_time`, `the_sums_of_other_ranks_and_rare_calls_are_counted_apart`.
