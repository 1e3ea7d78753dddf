# A launch that is left out prints errors of the linker

**Found by** a tester (a model) that had not written the code. Under the prolog without `slurm install`, `RIPPLECAST_RECORD=off mpirun.mpich` prints two "ERROR: ld.so" lines for each rank on a host that has had no recorded task. The job runs on.

**Cause.** Hydra passes on the first host's `LD_PRELOAD`, whatever the other hosts' prolog says. With `off`, that prolog returns before it has made the host's copies of the library (`cli/src/commands/record/slurm.rs`).

**Fix.** A task that has inherited the script's variables gets the host's copies with `off` too.

**Cost.** Such a task's prolog takes as long as a recorded one's. **Test.** `a_launch_that_is_left_out_finds_the_scripts_library_on_a_fresh_host` in `record::installed`.
