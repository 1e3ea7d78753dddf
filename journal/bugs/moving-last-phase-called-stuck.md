# A moving phase without marks was called stuck

**Found by** a tester of recent fixes (a model) that had not written the code.

**It showed** when four ranks of six went on with sums after their last mark, while one server wrote and another waited for it. `watch` said `stuck`, and the job then ended well.

**Cause.** A rank whose step was overdue counted as standing, though its calls still ended.

**Fix.** Whether a rank stands depends only on its calls and its waits. Overdue steps still make a pause.

**Test.** `a_moving_phase_without_marks_is_not_stuck_beside_a_servers_long_write`, in `crates/hang`.

**Cost.** A livelock beside a waiting server is now a pause, as any other livelock is. No work was added.
