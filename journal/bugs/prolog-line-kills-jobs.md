# The manual's prolog line kept jobs from starting

**Found by** a user (a model) that had not written the code.

**How it showed.** With the `TaskProlog` line of the manual or of `slurm --help`, a job whose `PATH` lacked `ripplecast` ended with "TaskProlog failed status=127".

**Cause.** Slurm runs the script with the job's `PATH`, and the line had a bare name. The test with a real Slurm used a line of its own, with a full path.

**Fixed.** Every printed line has the full path. It also ends in `|| true`, since the command's own promise to exit with 0 cannot cover a host that lacks the program, or a mistyped flag.

**Tests.** `record::slurm::the_printed_lines_need_no_path_and_never_fail_the_task` runs the lines of the manual and of both helps with an empty `PATH`, with and without the program.
The tests with a real Slurm now take their line from the manual.
