# A recording by `--env` without a cluster forgets its steps

**Found by** a tester (a model) that had not written the code. `record --env --step-count 5 --step-length 1h` and then `import SPOOL` gives 40 steps and 907 simulated years a day, where 5 and about 114 are right. Nothing warns. By reading, `--step-region` is lost too, also when the cluster was out of reach throughout.

**Cause.** The spool's labels (`agent/src/spool/provenance.rs`) keep the step's length, and not the choice of steps.

**Fix.** `record --env` leaves its choice in the spool, in the file that the prolog's spools already had, and `import` takes it unless it is given another. A plain `record` leaves none, since it prints the flag, and leaving a wrong one out must still work.

A tester of the fix (a model) found no way back to the job's markers after a typo there. The refusal now names the file to remove.

**Cost.** One small file. **Test.** `a_job_that_records_itself_without_a_cluster_keeps_its_choice_of_steps` in `record::jobs`.
