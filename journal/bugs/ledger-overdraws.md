# Runs never waited for runs, and passed builds for ever

**Found by** the project's own records, and a tester (a model) that had not written the code gave it a script.

**How it showed.** Runs that met on one server took 1,037 MiB of 930, and a build of 1 s was still waiting after 60 s.

**Cause.** A run's members wait for each other, so tasks were exempt from waiting for runs, and from the line.

**Fix.** Tasks wait in the one line. One that has other members gives up after 2 s, which breaks any circle, and in the end goes to one
server.

**Lost tiles** cannot wait for memory, since the tasks that hold it wait for them. So a task that finds tiles lost reserves a window of the build
besides its own part, and a server makes only one block at a time beyond its ledger. Six runs on two servers of 16 threads peaked at 561 MiB of 540 before,
and at 485 and 491 after, on a busy machine.

**Left.** One block can still go beyond the ledger beside questions, or beside a task whose tiles are lost after it began. Making those give their
memory up would start them again for each block, and for ever on disks that are too full to keep tiles. Up to twelve questions at once, on servers that
barely fit the build, peaked at 462 to 520 MiB of 536 or 540 in five tries. That is no proof: questions may hold all of the room and a sixteenth of
`--memory` more, a block may need all of the room again, and only estimates that are too high keep the sum within `--memory`. Admitting a question only
while a block would fit beside it was considered. It does not cover a block that is made for another server's work, and would refuse questions while blocks are made. The peak of one build on six servers, seen once, was not looked into.

**Test.** `work_waits_in_order_until_it_fits` and `no_work_waits_for_a_run_that_waits_for_it` in `crates/server`. They replace a test that
demanded that runs never wait. `memory_is_kept_for_a_rebuild_only_while_tiles_are_lost` is there too.

**Cost.** Where memory is short, runs take turns, more so while tiles are lost, and may use fewer servers. Those runs now peak at 598 MiB, and the build ends in 9 s, on a
busy machine.

**Closed later.** A block now takes only memory that is free, or that a task has kept for it. If no server has any, the asker gets a passing error and so gives up its own.
The fear was that it would start again for each block. So the refusal also queues all the row's later blocks, which wait in line holding nothing, and the next try finds them made.
On disks that keep no tiles, only the one block is queued. Work that needs many blocks there, and leaves no room for one, is told to try again until there is disk space; before, it was answered beyond the ledger.
`lost_tiles_take_no_memory_that_other_work_holds` in `crates/server` is the test. Quick questions may still take a sixteenth of `--memory` beyond the room, for which caches go.
