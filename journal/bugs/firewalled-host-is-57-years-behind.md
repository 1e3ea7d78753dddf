# A host behind a firewall was 57 years behind

**Found by** a tester (a model) that had not written the code. Hosts dropped UDP. In a snapshot, and in the trace of a job that was killed with its agents, a run of 5 s took 1,799,601,103 s. **It is fixed** for new recordings.

**Cause.** The reference wrote its time of day at once. A host that could not reach it wrote its own only at the agent's end, and was on its uptime until then.

**Fix.** A rank without a comparison gets its host's time of day at its first save, and the health report says so after 2 s. A comparison may still come, as on a slow file system.
So the fallback is dated 30 days back, where it has next to no weight against any later one. The chunks keep their format. That weight [proved too much](late-comparison-bends-the-clock.md), so readers now drop it.

**Test.** `a_host_that_reaches_no_reference_is_on_the_time_of_day_from_its_first_save` in `agent/src/clock.rs`.
