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

## What a later tester (a model) found

| How it showed | Cause | Fix | Now |
|---|---|---|---|
| Fortran's internal writes were 2.5 s of file I/O for 0.04, beside a log of 5 KB a step. So was `fprintf` to `open_memstream` | Any page that the thread moved paid for a tick of any formatting | The stream says what it is (`profiler/streams.rs`). It is found in the registers that the runtime's frames hold: a `FILE`, a C++ type's name, or gfortran's parameters | Under 1% |
| `fprintf` to an unbuffered stream went to `libc.so.6+0x5e841` | Its frame has a buffer of 8 KiB, which was all of a sample's stack | Samples have 12 KiB. If the program's frame is still out of reach, the code is unknown | 1.79 s for 1.91 |
| With `-static-libgfortran`, `report` had 0.01 s for 2.3 | A runtime was known only by its file, and its inner functions have no prefix | All beneath a call to a reserved name in the same file is the runtime's, unless a name there is that of a callback | 2.32 s for 2.30 |

**Rejected.** A stricter count of bytes for each tick still fails beside a binary checkpoint. A search of the whole stack would find the pointers that earlier calls left in buffers.

**A failed attempt.** Trying all three kinds of stream on every pointer risks taking a structure of `printf`'s for gfortran's: a C function then had 8% of its file I/O as compute. Now the runtime's entry says which kind to look for.

The first rule for static runtimes also took a program's own `streambuf` for the runtime's, as another tester (a model) found.

**Cost.** The kernel copies half as much again for each tick, into a buffer of the same size. So the agent reads that every 80 ms for 100, and may be 0.2 s late for 0.3 before ticks are lost.

**Left.** Pages still decide under Intel's Fortran, for a C++ stream of the program's own type, and for C and C++ where `ptrace_scope` forbids reading the rank. A static runtime of Intel's, and a static OpenMP, keep their own names.

**Tests.** `a_function_gets_no_time_of_its_neighbours_and_only_what_is_done_names_an_activity` and `fortrans_text_is_its_callers_time_and_only_a_files_is_file_io_however_it_is_linked` in `record::inside`, and `samples_are_not_stretched_beyond_chance` in `blame`.
