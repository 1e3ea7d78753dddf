# Each variant had its own copy of the scenario

**Found by** two testers (models), of the runs and of the clients, that had not written the code.

**How it showed.** 20,000 measured detours with 256 seeds took 1.6 GiB at `--memory 256MiB`, and the client's retries killed each server in
turn.

**Cause.** Every seed cloned the text and parsed it, on the submitting server, the leader, each worker and for each question. Nothing was
reserved.

**Fix.** Sweep values are read one at a time, and a variant shares with the one before it whatever is equal. The rest is counted as the
submit streams through the passes, and kept in the run's spec. The submit, the leader and the workers reserve their parts, and a run that no
server has room for is refused with figures. The size of the text is checked first.

**Test.** `variants_stay_within_memory_or_are_refused_with_figures` in `crates/cli`, and `variants_share_what_is_equal_and_count_the_rest`
in `crates/sim`.

**Cost.** That submit is published with a peak of 64 MiB. Each value of a sweep of fine random noise counts 1.5 MiB, even if the run never
fills its table.
