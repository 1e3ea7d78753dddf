# OTF2 archives whose threads overlap in MPI were refused for a cycle (fixed)

**Found by** a developer (a model), who looked for [threads-export-moves-ssend](threads-export-moves-ssend.md) in the other importer.

**It showed** in 24 archives with the measured calls of real jobs under MPICH: two ranks, each with two or three threads. Of these, 12 were refused for a cycle, and 3 had calls moved. It took no race: `MPI_Ssend` or `MPI_Sendrecv` with a tag for each thread was enough. The format's library wrote the archives, not a tracer.

**Cause.** A rank's calls were laid out in the order of their ends, so a send or a collective could come after the reply to it. And the importer did not count overlaps, so a synchronous send's edge was taken as certain.

**Fix.** As in the recorder, a send or a collective that another thread's call or region would pass is posted at its call's start, and completed at its end. Overlaps are counted. All 24 archives now import with no call moved. Twelve archives of real tracers export the same bytes as before.

**Test.** `otf2::what_overlapping_calls_give_is_posted_before_any_reply`, in `crates/formats`.

**Cost.** Such a call becomes two events, and its post [may show too early](otf2-early-post-erases-wait.md). The report warns of the overlaps. In those jobs, up to 27 of 400 synchronous sends lost their edge, since receives are still posted late.

**What remained.** A blocking receive went behind an `MPI_Irecv` that another thread made during it. If both are for one sender and tag, they swap messages, and the archive can be refused or have calls moved. Posting each receive at its start would not do, since the later of two threads may get the first message: it needs the recorder's queue of receives.

**Outcome.** The importer and the recorder now [share that queue](../threads-on-one-line.md). The test is `otf2::a_blocking_receive_stays_ahead_of_one_that_was_posted_during_it`.
