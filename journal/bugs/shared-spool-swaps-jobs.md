# Two jobs with one spool were swapped

**Found by** a tester of live jobs (a model) that had not written the code.

**How it showed.** Two `record`s were given one `--spool` before either job had reached `MPI_Init`. A snapshot of one held the other's ranks and labels.

**Cause.** A spool counted as free until a rank's file was in it.

**Fix.** `record` makes a file in the spool that only one can make, and holds its lock until it ends. With `--env` nothing stays running, so the file
stays, and only a command with the same name and labels takes it over. Any other is refused before its job starts.

**Test.** `record::only_copy::a_spool_is_refused_from_when_another_job_is_given_it`.

**Cost.** One idle process beside `record`, which holds the lock. It was not measured.
