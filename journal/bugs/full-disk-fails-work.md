# A build failed on a disk that was full for a while

**Found by** the project's own records, and a tester (a model) that had not written the code gave it a script.

**How it showed.** With the disks full for 55 s, the trace failed, and stayed so when there was room again.

**Cause.** A build gave up after 12 tries.

**Fix.** A trace's first build waits for room as a run does.

After an upgrade on full disks, each question by a trace's name began the rebuild anew, and waited 36 s for it to fail. It now does so only if there may be room,
and otherwise answers from the last as-recorded run at once. Questions during the first rebuild still wait for it.

A question whose lost tiles needed slices that fit neither the disks nor a sixteenth of `--memory` of one server was refused, although each server holds only its part. Each now counts what it really holds
(`lost_tiles::slices_that_fit_no_disk_…` in `crates/server`). Three servers of 512 MiB on full disks then answer about 1,024 ranks and 20 steps.

**Left.** If a server's part, or four windows' tiles, do not fit there either, the question is refused with the cause, as the promise allows. Keeping only the wanted blocks and slicing again for others was tried and dropped:
it admits traces whose tiles do not fit either, and are then made again and again. And a program that keeps writing takes the reserve in the moment between its release and the log's write. Only a log that is written in place,
in space that it never gives back, would stop that. That is another format, and was not tried. Setting space aside past the log's end is not enough: each start also writes the log, the identity and the address as new files.

The reserve is now given up 4 KiB at first, not 64, since the other program takes what a write leaves. Beside one that writes without pause, 35 to 37 commands worked before the reserve was gone, against 7 (three and five tries on a tmpfs of 100 MB, on a busy machine).
So `delete` has five times as long, and then still fails. `a_write_gets_no_more_than_it_needs_…` in `crates/store` has the smaller step.

**Test.** `a_run_and_a_build_wait_for_disk_space` in `crates/control`, which demanded the failure before, and `a_rebuild_is_hopeless_…` in `crates/server`.

**Cost.** A build that can never fit tries until its trace is deleted, and says why in its progress. At first it also
[held up other jobs](oversize-build-stops-queue.md).

**Outcome.** Both are refusals with their cure, and [stay open](full-disk-refuses-delete.md). `tiles_that_fit_neither_disk_nor_memory_…` in `crates/server` and
`a_home_that_never_had_room_…` in `crates/control` show the refusal, and that all is as before once there is room.
