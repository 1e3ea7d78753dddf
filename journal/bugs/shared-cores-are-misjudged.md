# Shared cores were misjudged

**Found by** testers (models) that had not written the code. These five **are fixed**. [The gain may still be too high](shared-core-gain-too-high.md) for another cause.

| How it showed | Cause | Fix |
|---|---|---|
| 99.9% promised for 65%, where a pool worked and the main thread slept | With no sample on a core, the other threads' work was left out | The longest thread's work stays, also without samples |
| Steps of one thread were promised 47%, for threads in start-up | One share, from the whole run's totals, was taken off any steps | `--steps`, and a start-up of over 5% of the run, go by the totals saved nearest to their ends |
| "Fewer threads would gain less", where one thread was 50 times quicker | That holds only if no thread spins | The note gives both cures, and says what fewer threads gain |
| A quota of one core for four ranks was called scatter | Only the affinity was read | The agent reads `cpu.stat` of the groups around its rank. If one was throttled in most periods, the host's busy threads share it: 76% for 76% |
| Under `srun`, a job on two cores had "only 1" | Each agent saw only its rank's core | It takes `SLURM_CPUS_ON_NODE`, and the answer counts at least the cores that the ranks ran on. That script was not run again |

A throttled rank is stored as one with an allocation of 0, so the chunks keep their format.

**Left.** Totals are saved every second at first, and then every five. Fewer steps than that get the share of the time around them, in a range that begins at 0. Within the steps of a whole run, all get one share.

**Cost.** Only jobs whose ranks queued for cores pay. Each end of a part that is not an end of the run takes a binary search of every rank's chunks, on the server that answers: about log2 of their number in reads, where the last chunk used to do.
For an hour's 730 chunks that is 10 reads a rank with a long start-up, and 20 with `--steps`. Prediction: the same factor on that part of `diagnose` on 300 machines, since one server reads them either way. It was not timed.

**Tests.** `threads_that_share_a_core_only_in_start_up_promise_no_quicker_steps` in `record::inside`, and those in `shared_cores.rs`, `stretch.rs` and the agent's `quota.rs`.
