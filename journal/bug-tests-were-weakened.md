# Tests were weakened

Commits that made a test pass had asked less of it. The earlier ones were on the list of known bugs. A tester (a model) that had not written the fixes listed the later ones, and another model that had not written them restored these.

## Before 0.5.0

| Commit | What it gave up | Now |
|---|---|---|
| 6d8f4cc8 | A wipe beside a down voter | Restored by 24bdc8a8 |
| 0ca54471 | One load, for a loop | Restored by 8454910e |
| 5ae6a9dd | Incremental backups under load | Restored in tests/audit/restores.py |
| 3cde9350 | The store's seeds 1733 and 5048 | Examined in store-seeds-that-failed.md |
| 734c9ad7, 6315bd07 | `accidents` waits for copies before it fills the disks | The waits are still there, and their cause is only inferred |

## Loosened by 931fd163, and restored

- `noise::restarts_move_what_noise_adds_to_lockstep_by_under_a_hundredth` holds the three earlier cases to a flat 1% again. It adds seeds until 1% is three standard errors, so a bias of 5% lies twelve beyond the bound.
  The traces have a fixed cut after each step, and the crowd has 6% noise for 4%, at which it no longer restarts.
- `noise::steps_of_many_unequal_rounds_...` demands restarts within noise again.
- `composition::a_mended_trace_answers_as_its_twin_does_where_noise_restarts` makes 60 comparisons, each with a restart within noise.
- `upgrade` demands that run-3's `waits` is refused, with the command that runs it again, wherever it is not compared.

## Loosened by 2fe0de15, and restored

The judge counts `always_slow` as right only if the sentence names a culprit (`a_list_of_slow_ranks_does_not_excuse_the_sentence`). It checks "throughout" over all ranks where a finding names none.

## Restored, failed, and still open

- **The ten newer cases of `restarts_move_the_time_that_noise_adds_by_under_a_hundredth` do not pass a flat 1%.** On `exchanges_first`, `--jitter share=4% --slow-compute by=-99.9%` added 42.842 ms with restarts and 43.290 ms with one clock, over seeds 1 to 6,304.
  That is 1.03% too little, with a standard error of 0.33%, so the true bias may lie on either side of 1%. `rank=1..,share=4%` added 0.88% too little. That test is unchanged, and allows 1% plus three standard errors, up to 10%.
- **No fault test covers restarts.** `runs::servers_that_join_later_...` was tried on `ocean` with 8 ranks, 2 a node, and 70,000 steps. The trace was spread over six servers, but no run of `--jitter share=2%` used all six, so no fault was reached.
  The cause was not found, and may be the narrow trace. The test still asks six servers only of `--slow-comm`.

## Still looser

- `relay::a_relay_goes_on_...` has the same faults and digests, but takes one partition on several servers for a relay, where it demanded two batons. Timetables and rehearsals share a segment without batons, so it is less strict.
- `laws` compares no layouts of windows if a case has a `--mend`, which depends on them.
- `sums` allows `caused_ns` 1,000 ns of slack.
- `upgrade` cannot compare run-3's `waits` with what releases since 0.3.0 said, because that question is now refused.
