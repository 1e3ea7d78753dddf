# Graphs of a restored backup of 0.5.0 were not rebuilt

**Found by** a tester of the core (a model) that had not written the code. Each trace's first question waited for its build.

**Cause.** A server looked for outdated traces only at its start, when the cluster was still empty.

**Fix.** It looks once there are traces, and no restore is under way.

**Test.** `backups::released::a_cluster_rebuilds_the_traces_of_a_released_backup_by_itself`.

**Cost.** None.
