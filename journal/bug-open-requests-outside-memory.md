# Receives that were posted far ahead took a build past `--memory` (partly open)

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** 150,000 receives before one `MPI_Waitall` took servers with `--memory 256MiB --threads 16` to about 1 GiB.

**Cause.** Every stretch carries the receives that are posted and not yet matched. A window's estimate left them out, so a server ran a
stretch on each thread.

**Fix.** The survey counts them, and the estimate has 450 bytes for each, up to 96 MiB. The cap keeps a job whose receives are matched at
once, and only waited for late, from being refused.

**Left.** The bug is only partly mended: that build still peaks at 346 MiB of 256, and more receives pass the cap. What takes the rest was
not found.

**Test.** `receives_that_are_posted_far_ahead_count_towards_a_builds_memory` in `crates/cli`.

**Cost.** Such a build runs fewer stretches at once. It took 11 s, against 15 s before, each once on a busy machine.

**Expected failure.** `tests/known_issues/cluster/open-requests-outside-memory.py`.
