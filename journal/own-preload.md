# Keeping the user's LD_PRELOAD

**Problem.** `mpirun -x LD_PRELOAD=X` and `-genv` replaced the recorder, so nothing was recorded. `srun --export=ALL,LD_PRELOAD=X` prefers its own
environment's value, which `record` had set, so the job ran without X and nothing said so.

| Option | Why not, or why |
|---|---|
| `record` rewrites its command line | It sees no launcher within a script, and none under `--env`, which is how most batch jobs are recorded |
| Wrappers for the launchers on `PATH` | They miss a full path, and Open MPI finds its installation by its own name |
| Intercept `exec` in the library | It would stand in the way of every process of the job |
| **The library changes the launcher's own arguments before `main`** | It is loaded there anyway. Only programs with a launcher's name, and `env`, are touched, and only their options |

It replaces pointers in the two arrays that `main` will get. `setenv` is avoided since bash defines its own, which is not ready that early.
Under `srun`, X gets into the environment after the linker has run, so it is not loaded into `srun` itself.

**Left.** A shell's own assignment, and a launcher's file of options, still replace the recorder. The job then has X, and `record` warns that no rank is recorded.
In an `srun` with several components and `ALL`, all get the last one's library. Slurm was tested only through a stand-in that follows srun(1).

**Tests.** `record::launching::the_users_own_preload_is_kept_however_it_is_given`, and the table in `crates/recorder/src/preload.rs`.
