# `profile` blamed the wrong function

**Found by** testers (models) that had not written the code. **It is fixed** for new recordings.

| How it showed | Cause | Fix | Now |
|---|---|---|---|
| 96% for a function with 50% | Ticks that the kernel hid went to the function on both sides | They are unknown code. They are file I/O only if page faults are rare beside it | 51% |
| 94% for 30%, beside `MPI_Pack` | Samples in any MPI library were dropped, and the others stretched up to four times | A sample is dropped only beneath the recorder's own frame. MPI's local calls are their caller's | 30% |
| 100% for 30%, beside `libpsmile` | Libraries were known by prefixes, such as `libpsm` | MPI, OpenMP and file libraries are known by their symbols, runtimes by their whole names, and the libraries beneath MPI by being called from it. Call paths go by whole words | 31% |
| Formatting strings was 98% file I/O | Streams and Fortran's `write` serve both | It is file I/O only while the thread moves a page for each such tick | 0% |
| A lone thread waited for threads | All of the OpenMP runtime counted as waiting | Dealing out work does not, and nor does anything in a rank whose other threads have not run | 0% |
| An unloaded library got the next one's time | [Its addresses were kept](profiler-kills-the-agent.md) | | 20% for 20% |

The answer no longer stretches samples beyond chance. If they fall short of a block's or a region's time by over three standard deviations, the rest is unsampled. That also mends long recordings of 0.7.0 in the second and third rows. Ticks that the kernel's buffer lost are unknown code.

**Cost.** Without privileges, a function's page faults and the kernel's part of its writes no longer have its name. Each sample is unwound to the end of its 8 KiB.

**Left.** A rank that formats strings while it moves many pages otherwise has that called file I/O, for that tenth of a second.

**Tests.** `a_function_gets_no_time_of_its_neighbours_and_only_what_is_done_names_an_activity` in `record::inside`, and `samples_are_not_stretched_beyond_chance` in `blame`.
