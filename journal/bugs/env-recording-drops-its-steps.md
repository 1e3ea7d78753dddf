# A recording by `--env` without a cluster forgets its steps (open)

**Found by** a tester (a model) that had not written the code. `record --env --step-count 5 --step-length 1h` and then `import SPOOL` gives 40 steps and 907 simulated years a day, where 5 and about 114 are right. Nothing warns. By reading, `--step-region` is lost too, also when the cluster was out of reach throughout.

**Cause.** The spool's labels (`agent/src/spool/provenance.rs`) keep the step's length, and not the choice of steps.

**No fix has been tried yet.** The likeliest stores that choice beside the length.

**Expected failure.** `env-recording-drops-its-steps` in `tests/known_issues`.
