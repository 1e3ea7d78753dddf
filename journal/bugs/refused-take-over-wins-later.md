# A tried take-over that had been refused won while the real servers were off

**Found by** a tester of the catalogue (a model) that had not written the code, on real processes.

**How it showed.** A folder that was tried with `--take-over` replaced one of three. All started, met, and answered 503. The two real servers were then off for 10 s.
The tried one led, and on their return they dropped their logs. A confirmed trace was lost in 3 of 3 tries.

**Cause.** The fix of [tried-take-over-wins](tried-take-over-wins.md) held the tried server back only for 5 s after it had last met the other history.

**Fix.** It is held back for as long as it runs, and goes on giving the reason. Silence does not show that the other history has ended.

**Not covered.** The meeting is not stored. If the tried server is restarted with no `--join` and no voter in reach, it leads, as it did on 3 and on 7 real servers.
That is part of [tried-take-over-wins](tried-take-over-wins.md). Storing it was not tried.

**Test.** `partings::a_folder_that_was_tried_with_a_take_over_...` in `crates/control` stops the real servers for 30 s. It failed before.

**Cost.** A real survivor that was moved, and has met a voter from before its take-over, no longer goes on by itself once that is stopped. It needs `--take-over` again, as the manual says.
