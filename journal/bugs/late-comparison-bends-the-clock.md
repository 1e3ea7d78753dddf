# A late comparison bent the clock

**Found by** a tester (a model) that had not written the code. A host's time of day was an hour wrong, and its pings were dropped for 2 s. 291 calls ended before their causes, and 22 jumps of the clock were invented. 0.7.0 had nothing to repair. **It is fixed.**

**Cause.** The fix of [firewalled hosts](firewalled-host-is-57-years-behind.md) wrote the time of day as a comparison from 30 days before. Readers drew a line from it to the first real one, so earlier events drifted by 1,389 ppm for each hour of error.

**Fix.** The fallback has a fixed time, `ClockSample::FALLBACK`, and the build, excerpts and copies after a gap drop it once a rank has a comparison.

**Not taken.** A date centuries back would spare readers the change. But a year's error would still bend the trace, and a line that long loses microseconds.

**Cost.** None in time, and the chunks keep their format. A server of 0.7.0 that builds a new recording still draws the line.

**Test.** `a_hosts_time_of_day_counts_only_until_its_clock_is_compared` in `graph/src/clock/mod.rs`.
