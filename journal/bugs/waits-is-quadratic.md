# `waits` took time by the square of a window's steps

**Found by** a tester of the engine (a model) that had not written the code.

**It showed** on 16 ranks that only compute, each at its own pace: 41 s for 120,000 steps.

**Cause.** Such a job is one window with a step group for each rank, and a tile inserted each phase into the middle of a sorted list.

**Fix.** Phases are appended, found by a hash past the first eight, and sorted once.

**Test.** The tester's script, which compares CPU times: 1.0 s for 30,000 steps and 6.1 s for 120,000, in a debug build on a busy machine. In the repository, `a_new_phase_moves_no_other` in `crates/sim`.

**Cost.** One sort for each tile. It was not timed.
