# Packing between swaps spoils a merge

**Found by** a tester (a model) that had not written the code. It was in no release.

**Seen.** A recorded halo of two `MPI_Sendrecv` has 300 µs of packing between its directions. `--merge every=2` joined those two, and gave 170.8 ms with no range, for a true 144.7.

**Cause.** Merges had begun to take 100 µs between two peers for work. All ranks agreed on that [reading](../exchanges.md#readings), so no other was tried.

**Fix.** The survey also counts without lengths. If that gives other exchanges on which all ranks agree, one reading is the figure and the other an end of the range.
The build marks work that takes under half of the work before its exchange. If most is so brief, the figure takes it for packing. The choice is made once for the whole job, so one rank's interruption does not put the groups out of step.

**Cost.** Every merge counts each kind of window once more, which is one round trip. Where the counts differ, it also edits once more, counts a third time, and surveys that end by itself. None of this was timed.
Real work that is so brief gets the wrong figure, and the truth is then the range's high end. Longer packing gets the wrong figure too, with the truth at the low end.

**Measured.** Of the tester's 160 random halo jobs, the figure is within a tenth of the true change in 142, where it was in 139, and in 137 before the readings.
One that was right then is not now: it packs for 800 µs beside work of 1 ms or more, and its range holds the truth. No overlap's verdict changed.

**Test.** `exchanges::brief_recorded_work_is_packing_for_a_merge_and_work_at_its_high_end` in `crates/cli`.
