# A trim of whole pieces depended on the windows

**Found by** a tester of the engine (a model) that had not written the code.

**It showed** on a rank that computes 100 blocks in a row while others exchange. `--trim to=10ms,of=work` left 10 ms in each window, and with `over=5s` all 10 s.

**Cause.** Pieces were found within one tile. The same held for every `of=` but `compute`.

**Fix.** Before a task simulates, it joins the pieces that reach an end of its windows, and follows them into the windows around (`sim/src/divided.rs`). Their parts get the lengths
that one window would give them, so every event has the same times in any windows. The test then showed that pieces of calls also ended at posts, some of which only a window's end makes.
They now end where a call sends, waits or is collective.

**Tests.** `laws::trims_of_pieces_give_the_same_timeline_in_any_windows`, and the test of the order beside it, in `crates/sim`.

**Cost.** Unless all windows end at cuts, such a trim reads the single events of the tiles that it selects, where it read only their programs. One of calls always does. It was not timed.
