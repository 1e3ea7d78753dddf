# A stuck agent kept its job from ending

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** With one agent stopped, `mpirun` never returned under either MPI, and nothing warned.

**Cause.** The agent held its rank's standard error, and launchers wait for that pipe. `MPI_Finalize` also waited 15 s for it, where 5 are promised.

**Fix.** The agent starts with none of the rank's files. It leaves its warnings in the ring, and the rank prints them. `MPI_Finalize` waits
for at most 5 s without progress, and warns unless the agent has synced the rank's file, which it now does before it waits for the cluster.

**Test.** `record::harmless::a_job_ends_though_an_agent_stands_still`.

**Cost.** An agent's warning appears at its rank's next calls, and not at all once the rank has ended. The ring's version is 4, so the library
and `RIPPLECAST_AGENT` must be of one release, as before.
