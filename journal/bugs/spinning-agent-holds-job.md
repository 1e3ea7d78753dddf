# An agent that spun held its job's end for 8 s

**Found by** a tester of recent fixes (a model) that had not written the code, by reading. It came of [staying for a starved agent](busy-host-loses-recording.md).

**Showed as** a job that waited out a file system which spun for 6 s in the agent's last sync, where 5 s are promised.

**Cause.** All time in which the agent was runnable was added to the rank's patience, for up to 4 s after it last came to the ring. One that kept coming had no bound.

**Fix.** Only two things are added: time in which the agent takes words from the ring, of which there is a fixed amount by then, and its waits for a core. Its other time on a core uses the patience up.
If that is spent already, an agent that is at work gets 0.7 s.

**Not taken.** A bound by the clock alone would again cut off healthy recordings on busy hosts, under launchers that kill what a job leaves behind.

**Cost.** An agent that needs over 4 s of a core after the ring is empty is left to finish alone, and its rank warns. Nothing was timed.

**Test.** `record::busy_hosts::a_rank_does_not_stay_longer_for_an_agent_that_spins`.
