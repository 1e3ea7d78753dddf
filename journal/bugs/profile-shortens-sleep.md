# `profile` gave part of short sleeps to the work beside them

**Found by** a developer (a model), since `the_profile_of_the_critical_path_agrees_with_the_programs_own_timers` failed twice on a busy machine. **It is fixed.**

**How it showed.** In `timed.c`, whose blocks of about 35 ms have a sleep of 15, the sleep was 4 to 13% of the path too short, and file I/O about as much too long. 0.7.0 did the same. The test allows 8%, so it failed now and then.

**Wrong guesses.** The load, the disk, and the kernel's counts. A higher priority and a file system in memory changed nothing, and the counts gave the sleep to within 1%.

**Cause.** A blocked rank is looked for every 20 ms, and a look stands for all the blocked time since the last one that met it. So its samples come in clumps. Each block of two periods or more was divided by its own samples: one without a look gave all its time to the work, and one with a clump could not give the sleep more than its length. With the same work in blocks ten times as long, the error was under 1%.

**Fix.** A block goes by its own samples only from 32 periods on. Shorter ones are pooled by region, where clumps even out. It mends stored recordings too.

**Cost.** A block of under a third of a second that differs from the others in its region is priced by chance, as shorter ones were already.

**Test.** `samples_that_come_in_clumps_keep_their_share` in `crates/blame`.

**Lead.** This may be why that test [fails on two cores](../inside-a-rank.md), where it skips the check. That was not tried.
