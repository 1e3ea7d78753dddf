# Slurm is given names that it refuses

**Found by** a tester (a model) that had not written the code. There are three symptoms.

- Where `slurm.conf` gives a node a `NodeHostname` other than its `NodeName`, `srun` refuses an exported host file and the `--exclude` that `nodes` prints. The centre's `topology.conf` then lacks the job's hosts.
- A placement on more nodes than the job had exports stand-ins such as `new1`, with no word.
- After `sbatch --export=NONE`, `slurm collect` says that a job recorded nothing, though its trace is ready.

**Cause.** The agent keeps only the kernel's host name. `sim/src/reshape/placement.rs` invents the stand-ins. Under `--export=NONE` a step lacks the script's variables, so its agents remove only the step's marker (`cli/src/commands/record/unrecorded.rs`).

**Fix.**
- A rank's host is the `SLURMD_NODENAME` of the task that Slurm started there, which the agent finds among the rank's ancestors. The rank's own variable would not do, since MPICH's launcher gives all ranks the first host's. If that is the host name's first label, the whole name stays. Clocks still go by host names.
- A run that needs more nodes names its stand-ins, and says to replace them. A refusal of the export would leave no way to get the order.
- An agent also removes the script's marker and that of its own task.

**Cost.** A few reads of `/proc` as an agent starts. Where the two names differ, `nodes` takes a host's earlier jobs for another host's. A rank that `ssh` started, or that cannot see its ancestors, keeps the host name.

**Tests.** `slurm_takes_the_exported_hosts_and_a_job_that_exports_nothing_counts_as_recorded` in `record::slurm`, and `changes::the_best_order_is_written_as_a_file_that_places_the_same`.
