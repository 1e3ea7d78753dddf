# After a slow shutdown, three machines of four were not enough

**Found by** a tester (a model) that read the fix of [false-all-clear](false-all-clear.md), and had not written it. No release has it.

**How it showed.** Four servers were stopped, one 20 s before the others. Three were started, the early one among them, and answered 503 without end.

**Cause.** That fix took the seat of a dead voter once its data was covered. Three voters remained, and each of three needs both others to check its disk
after a restart. Five machines of which two stopped early went the same way.

**Fix.** That part is undone: a member loses its vote only to a live server (`control/src/leader/voters.rs`). The false all-clear does not come back,
since `under_replicated` counts dead voters whenever one more loss would leave no majority.

**Not chosen.** Recovery cannot ask less of three voters: an entry may be on the absent one and on a disk that has since gone back. Keeping the seat only after
an orderly stop would leave the hang for machines that lose power one after another.

**Tests.** `full_disks::after_a_slow_shutdown_…` in `crates/control`, for four and five machines and each absent one. `a_second_machine_of_four_…` expected the count to reach 0 within
a minute. It now demands that it stays above 0 until the dead voter has left the list, and that a second machine may go then.

**Cost.** As in 0.3.0, four machines survive a second loss only once the first is replaced or has left the list, by `cluster forget` or after 10 minutes.
Until then `under_replicated` is at least 1. On a busy machine, the three servers answered about 2 s after their start, in both of two runs.

**Left.** A server that is off for over 10 minutes while the others run leaves the list, and the others are then a cluster of three.
