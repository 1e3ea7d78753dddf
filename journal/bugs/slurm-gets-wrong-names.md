# Slurm is given names that it refuses (open)

**Found by** a tester (a model) that had not written the code. There are three symptoms.

- Where `slurm.conf` gives a node a `NodeHostname` other than its `NodeName`, `srun` refuses an exported host file and the `--exclude` that `nodes` prints. The centre's `topology.conf` then lacks the job's hosts.
- A placement on more nodes than the job had exports stand-ins such as `new1`, with no word.
- After `sbatch --export=NONE`, `slurm collect` says that a job recorded nothing, though its trace is ready.

**Cause.** The agent keeps only the kernel's host name. `sim/src/reshape/placement.rs` invents the stand-ins. Under `--export=NONE` a step lacks the script's variables, so its agents remove only the step's marker (`cli/src/commands/record/unrecorded.rs`).

**No fix has been tried yet.** The likeliest records `SLURMD_NODENAME`, has the export name its stand-ins, and finds the script's marker by the job's id.

**Expected failure.** `slurm-gets-wrong-names` in `tests/known_issues`, for the stand-ins only.
