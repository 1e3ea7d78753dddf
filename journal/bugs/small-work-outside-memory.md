# Eight users on small traces took four times `--memory`

**Found by** a tester of faults (a model) that had not written the code.

**How it showed.** Runs, questions and imports on traces of 1 to 3 million events took 1,717 MiB at `--memory 512MiB`.

**Cause.** Four things. A question reserved two windows, but has many open. Work of up to 16 MiB counted as nothing. Shedding made a new
cache beside those in use. And some 60 idle threads each kept the allocator's pages: with the rest mended, 280 MiB were live and 900
resident.

**Fix.** A question reserves up to 128 MiB at least, small work is counted, and there is one cache, from which runs that nobody asks about
go. Kept answers and summaries follow `--memory`. Idle threads end after 0.1 s, and shedding reaches the compute threads' pages. Other
settings of the allocator were tried, and still gave over 600 MiB.

**Left.** The amounts are still estimates, and nothing stops a question that outgrows its own.

**Test.** `many_questions_about_a_small_trace_stay_within_memory` in `crates/cli`, and `small_work_adds_up` in `crates/server`.

**Cost.** That load now peaks at 478 MiB, on a busy machine. On traces of over 2 million events, a server works on one quick question at a
time at `--memory 512MiB`, two at 1 or 2 GiB, and eight from 8 GiB.
