# One dead node ended a cluster that the manual's Slurm script had started

**Found by** a tester of the operator's tools (a model) that had not written the code. It ran the script as printed under Slurm 22.05, on four nodes in namespaces.

**It showed** when one node was killed. Slurm cancelled the whole job and stopped the other servers, whose `/tmp` held every copy of the traces. The manual of 0.3.0 has the same script.

**Cause.** `--no-kill` was given to `srun` alone, where it covers the step. The allocation needs its own.

**Fix.** The `#SBATCH` line has it too.

**Test.** `manual::neither_the_slurm_job_nor_its_step_ends_with_one_node` only reads the script, since CI has no Slurm.
Under the real one, the old script lost the cluster in two runs of two. With the flag, the trace still answered 40 s after Slurm had marked the node down, also when that was the first.

**Cost.** None. A copy of the old script needs the flag added.
