# A topology was dropped

**Found by** a tester (a model) that had not written the code.

**How it showed.** `record --topology` lost the file. One user's topologies could use up the room for all, and the refusal left a trace behind. `nodes` ignored a topology that `restep` gave.

**Cause.** `record` sent the job's provenance to a child process in a form that leaves the topology out. The limit was shared, and checked in a second commit. `nodes` read one trace of each job, whatever topologies the others had.

**Fix.** The child gets the form that the spool's file has. The limit of 8 MiB is each user's, is checked in the commit that makes the trace, and topologies count toward quotas and the catalogue's size.
`nodes` takes a job's switches from the trace with the topology that came last. A copy that only inherits one brings none.

**Tests.** `record::labels::a_recording_has_its_topology` and `switches::nodes_goes_by_…` in `crates/cli`, and `topologies::a_users_topologies_…` in `crates/control`.

**Cost.** Giving a topology, or making a trace under a quota, looks through the traces that have topologies. The shared limit holds until the last server of 0.7.0 is upgraded.
