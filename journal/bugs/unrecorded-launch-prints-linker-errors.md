# A launch that is left out prints errors of the linker (open)

**Found by** a tester (a model) that had not written the code. Under the prolog without `slurm install`, `RIPPLECAST_RECORD=off mpirun.mpich` prints two "ERROR: ld.so" lines for each rank on a host that has had no recorded task. The job runs on.

**Cause.** Hydra passes on the first host's `LD_PRELOAD`, whatever the other hosts' prolog says. With `off`, that prolog returns before it has made the host's copies of the library (`cli/src/commands/record/slurm.rs`).

**No fix has been tried yet.** The likeliest makes the copies whenever the task has inherited their names.

**Expected failure.** `unrecorded-launch-prints-linker-errors` in `tests/known_issues`.
