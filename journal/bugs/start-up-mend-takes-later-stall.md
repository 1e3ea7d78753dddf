# A loss in start-up got the gain of a later stall

**Found by** a tester of the clients (a model) that had not written the code. Release 0.3.0 has it too.

**It showed** in LAMMPS, with one rank stopped for 500 ms. That rank's small losses, about 30 ms in all, were priced at 530 ms and listed first.

**Cause.** No selector means only the time outside the steps. So the `--trim` for a loss there named no step, and cut every longer piece of that rank and region in the whole run.

**Fix.** `diagnose` takes such a loss out of its own events with `--shorten`, as `why` does.

**Limit.** A finding keeps the `--trim` if it has over 32 such events, if they lie over four windows from the longest, or if they are [equally long](equal-stalls-share-one-event.md).

**Test.** `diagnosed::a_stall_outside_the_steps_is_priced_without_its_ranks_longer_one` and `two_stalls_in_start_up_are_priced_without_a_later_one` in `blame`. The finder's two tables now give 40 and 200 ms, for 540 and 800.

**Cost.** Each such loss reads up to nine more windows. 600 new random programs of `diagnosed` are marked no worse than before.

**Outcome: fixed.** `--mend in=start-up` selects just those entries of [the loss table](../loss-table.md). Test:
`statements::many_stalls_in_start_up_are_priced_without_a_later_one`.
