# Traces that were upgraded on full disks never expired

**Found by** a tester (a model) that had not written the code. After a rolling upgrade from 0.6.0 to 0.7.0 on disks with 2 MiB free, ready traces were `failed`, in 5 of 6 tries. They did not expire when due, and were still failed 30 s after room was made. By reading, each stays so until somebody asks about it or runs `rebuild`. One try with later code was inconclusive, since the full cluster did not become healthy.

**Cause.** The rebuild takes a trace's recorded run away (`control/src/catalogue/builds.rs`) and fails for good after 12 tries. Expiry needs a trace that answers, whatever summary it has. `rebuild_all` in `server/src/upgrade/mod.rs` does not return to those that found no room.

**Fix.** A trace that has the summary of its earlier graph expires while its rebuild waits for room, or has failed for lack of it. It keeps that graph's health report. One whose rebuild is refused for another reason stays.
A rebuild that found no room is repeated once the disks may have some, one at a time, with pauses of 5 s to 10 min after a failure. No rebuild begins unasked while the disks lack the room for repairs: one that did left its result with two copies, so the cluster was not healthy for the next server's upgrade.

A second tester (a model) found that each question then waited 40 to 56 s for 12 new tries. A trace now has 12 in all, and a repeat gets one.

**Cost.** The first half begins once all servers are upgraded, since 0.7.0 applies the same log.

**Test.** `catalogue::a_trace_whose_rebuild_finds_no_room_expires_…` in `crates/control`. The repeat was tried only by the tester's script.
