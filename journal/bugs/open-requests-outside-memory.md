# Receives that were posted far ahead took a build past `--memory`

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** 150,000 receives before one `MPI_Waitall` took servers with `--memory 256MiB --threads 16` to about 1 GiB.

**Cause.** Every stretch carries the receives that are posted and not yet matched. A window's estimate left them out, so a server ran a
stretch on each thread.

**Fix.** The survey counts them, and the estimate has 450 bytes for each, up to 96 MiB. The cap keeps a job whose receives are matched at
once, and only waited for late, from being refused.

**The rest** was in the as-recorded run that follows the build. Each window handed on up to 150,000 values and had about 8,000 events, but a run's memory
was reckoned by events alone, and a relay kept those values for each window of its slabs. The plan now has their number, a run reserves 64 bytes
for each, and a trace with more of them than a window has events is not relayed. The peak fell from 293 to 337 MiB, in five tries, to 211 to 223 in three. With
300,000 receives it was 223.

**Many ranks at once.** The survey reads each rank alone, so it cannot tell receives that stay open from those that are matched at once. A stretch
therefore reserves for the worst, up to the whole room, and stops with the figures once it sees more open than fit.

**Questions** were reckoned by events too, as another tester (a model) found: with 300,000 open, `waits` took 317 MiB of 256. Each value that a window carries beyond its
number of events now counts as five, so such a question goes to a server with the room, or is refused with the figures.

**Reading the ranks** took the rest: each thread held one such wait. Readers of a chunk with an outline of 512 KiB or more now share the room. Ten ranks with 150,000
each took 417 MiB of 256 before. They are now refused with the figures, at peaks of 238 and 248 MiB on a busy machine.

**Tests.** `receives_that_are_posted_far_ahead_count_towards_a_builds_memory` and the three after it in `crates/cli`, and `readers_of_wide_calls_share_the_room_and_one_that_needs_more_takes_all` in `crates/server`.

**Cost.** Such a build runs fewer stretches at once. It took 11 s, against 15 s before, each once on a busy machine. The graph's plan has one more number a window.
