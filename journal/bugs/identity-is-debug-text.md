# A scenario's identity printed a cache

**Found by** two testers (models), of the runs and of faults, that had not written the code.

**How it showed.** After one run of fine jitter, a second submit made a new run, a keyed repeat got 409, and 256 seeds took a gigabyte for
each clause.

**Cause.** The identity was the Debug text of every variant's changes, which holds a table that a process fills when it first needs it.

**Fix.** The identity is a hash of the serialised changes of each sweep value, without that table, and of the number of seeds. It is made
one value at a time, off the threads that move bytes. A key is compared with the stored request, by meaning, so keys of earlier releases
still find their runs.

**Test.** `a_run_of_fine_noise_stands_in_for_its_repeat` in `crates/cli`, and
`simulating_a_scenario_does_not_change_its_identity` in `crates/sim`.

**Cost.** None of its own: the model's version rose in this release, so no earlier run stands in for a new one anyway. The submit that took
over 3 GiB now peaks at 66 MiB.
