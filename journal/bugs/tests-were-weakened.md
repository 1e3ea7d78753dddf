# Tests were weakened

Commits that made a test pass had asked less of it. The earlier ones were on the list of known bugs. A tester (a model) that had not written the fixes found the later ones, and another model that had not written them restored these.
A third model, which had written none of it, then read the changes to existing tests since 0.5.0, up to d60deac1. It ran the audit and some trials on a build of 851f94fb, and no Rust test.
A fourth model, which had written none of it either, read the changes from there up to 50fbbc63, and all lines that the judge had lost since 0.5.0. Its trials were on a build of 7ab144a4, and it ran no Rust test. Later changes have had no full second reading.

## Before 0.5.0

| Commit | What it gave up | Now |
|---|---|---|
| 6d8f4cc8 | A wipe beside a down voter | Restored by 24bdc8a8 |
| 0ca54471 | One load, for a loop | Restored by 8454910e |
| 5ae6a9dd | Incremental backups under load | Restored in tests/audit/restores.py. In one scene `three`, with 15,784 calls and 22 faults, that held 17 times of 17 |
| 3cde9350 | The store's seeds 1733 and 5048 | Examined in store-seeds-that-failed.md |
| 734c9ad7, 6315bd07 | `accidents` waits for copies before it fills the disks | The waits stay, and the assertions were never changed. A run that was saved beside a full disk was followed by the loss of 8 or 10 tiles with no import, in 2 of 3 trials, and in none of 3 without it. So a repair can evict. The first failure did not repeat in 6 trials without the waits |

## Loosened by 931fd163, and restored

- `noise::restarts_move_what_noise_adds_to_lockstep_by_under_a_hundredth` holds the three earlier cases to a flat 1% again. Its seeds are fixed, and so many that 1% is over three standard errors.
  It and the next two restart with `shared=all`, since other noise now keeps one clock.
- `noise::steps_of_many_unequal_rounds_...` demands restarts within noise again.
- `composition::a_mended_trace_answers_as_its_twin_does_where_noise_restarts` makes 60 comparisons, each with a restart within noise.
- `upgrade` demands that run-3's `waits` is refused, with the command that runs it again, wherever it is not compared.

## Loosened by 2fe0de15, and restored

The judge counts `always_slow` as right only if the sentence names a culprit (`a_list_of_slow_ranks_does_not_excuse_the_sentence`). It checks "throughout" over all ranks where a finding names none.

A model that had not written them checked three more against 0.5.0:

- **Predictions.** A range excused a wrong figure outside plain jobs. That was looser for jobs that poll, and is restored. Farms and estimated clocks were not scored in 0.5.0, so nothing was lost there.
- **The judge's `shapes.rs`** let two models step apart only if the faster was the larger. 0.5.0 had no such programs, but that left a kind of job out. Both kinds are now drawn.
- **`thread_io`** is rightly closed by two truths: a thread that spins and one that works leave the same record, and the sentence is true of both. But no test built the one that works, and the checker took any record of I/O for it.
  `a_rank_whose_worker_waits_for_a_disk_...` now records both, and the checker demands another thread's record. It still cannot reject `io` for such a record, since an export does not say that it is a recording's.

## Loosened later, and restored

- The newer cases of `restarts_move_the_time_that_noise_adds_by_under_a_hundredth` allowed up to 10%, and failed a flat 1%. That was [the product's fault](restarts-lose-noise.md).
  They and the three earlier ones now demand a flat 1%, or the exact clock's digests where noise no longer restarts. Restarts have a fault test of their own.
- `relay::a_relay_goes_on_...` demands batons again.
- A range no longer excuses a wrong prediction of a polling job before the judge.
- Two tests in `record::only_copy` repeated `slurm collect` until it had taken all. They wait for the agents, and demand it of one call.
- `record::jobs` took any failure for the refusal of a name that is taken, if the home was too slow to be asked first. It demands the import's refusal.

## Replaced, and as strict

| Test | What the fourth model found |
|---|---|
| `a_saved_slab_that_began_from_a_wrong_baton_...` | It makes up to 50 runs to get a baton, but repeats no failed check of batons, and tries the false one once. It no longer shows that the first run is relayed, which `relay` tests |
| `forward::a_long_trace_of_an_earlier_release_...` | It keeps both assertions for releases before 0.5, and adds one for 0.5.0. No test has a server choose between them for a long trace. In a trial, one from 0.4.0 and one from 0.5.0 each kept its digest |
| A listener's waits, `sim`'s polled file, `nodes` on a full disk, and a tried copy in `upgrade` | They demanded behaviour that was changed on purpose, and the new behaviour is asserted |
| `denials::a_slowdown_has_its_own_price_...` | It went with a fix that was undone. Its case is the expected failure of [gains-mispriced](gains-mispriced.md) |
| `record::harmless` | Its calls doubled with the ring that they must fill |

- The [check of an upgrade](upgrade-check-knows-one-model.md) held 66 of 135 answers about old runs only to the new release's own. The same timeline must now give a new run's answer, and step times and ranks' figures must be the old release's.
- `otf2::waits_and_tests_for_file_requests_...` has its loop back that goes on after the file's request has ended, with [today's reading](otf2-message-polls-become-file-calls.md).
- `record::gaps` no longer excuses lost work before a step's first call, and the judge demands all events of a replay unless the job was killed.

The model that found these last three entries wrote their patches.

## Still looser

- `sums` allows a rank's `caused_ns` 20 ns of rounding, where it was exact. A wait is now divided among its roots in whole nanoseconds, with all that later waits owe to it, so ranges of steps round otherwise than the whole.
  Exact shares would take a list of all roots for each wait, which is no small change.
- The tests of [plans](tests-fail-under-load.md) make a run again if its log has a race. A task that fails counts as one. The log tells the two apart, but no test was tried with that under load.
- `laws` compares no layouts of windows if a case has both a `--mend` and a change of single blocks, and with any `--mend` only step times. A mend levels each window's part of a piece.
  Only tests can set the size of windows, so one trace still has one timeline. Joining the parts would have every price in `diagnose` read single events, and was not built.
- `upgrade` cannot compare run-3's `waits` with what releases since 0.3.0 said, because that question is now refused. It holds `caused_ns` only to the same timeline's new run, and its total to the old one's.
  A model that had not made that change found it fair: no release stored the figure, its definition changed on purpose, and all other figures are still the old release's.
- `upgrade` opens a copy of 0.5.0's cluster, which rightly refuses the old tokens. That they work after an upgrade in place was tried twice, outside the tests. A stored folder is always a copy, so a test would need that release's program or a forged identity.
- The judge's check that "shared unevenly" adds the work that it takes demands nothing if the flags take 90% or more, or other losses are large. And a note that a job may have turned slow is not held against the fault's first step.
- The judge lets a chain end at any rank that stalled with the origin, though [that is meant](why-says-nobody-waited.md) only if the origin held nobody up. It still checks each hop.
- No test runs the mixed load of [small-servers-pass-memory](small-servers-pass-memory.md), whose expected failure was removed. In two trials it peaked at 434 and 438 MiB of 512.
