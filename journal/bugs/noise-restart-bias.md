# Restarts of noise missed their 1%

**Found by** the project's own records, and by a tester of the answers (a model) that had not written the code.

**It showed** as +45% for periodic noise whose period a slow-down locked the steps to, and as +15% for detours of 1 s on 512 ranks with steps of 9 ms.

**Causes.** The rule looked for locks in the recorded steps, which other changes make longer or shorter. And in a crowd there is now and then a lull, with nobody in a detour. If it is long beside
the work, the job passes many cuts in it, and a restart ends it.

**Fix.** Repeating noise outside a crowd keeps one clock. A crowd's segments must be long beside its lulls, unless those are too rare to matter.
That bound is an estimate, with its constant taken from the one case. Keeping one clock only beside a change of pace missed the locks that a mend brings about, and [caused a bug](periodic-noise-changes-clock.md).

**Tests.** `noise::repeating_noise_keeps_one_clock_where_steps_could_lock_on_to_it` and `noise::a_crowd_keeps_one_clock_if_its_detours_dwarf_its_steps`, in `crates/sim`.

**Cost.** Those runs take as long as with `--noise-clock exact`, and get other digests.
