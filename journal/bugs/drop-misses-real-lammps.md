# `--drop` misses real re-runs of LAMMPS (open)

**Found by** [running the change](../real-reruns.md). Without its barriers LAMMPS took 6.8, 6.7 and 8.4 s, where 5.7, 4.4 and 5.3 were predicted, in ranges of 0.2 s or less.

**Traced** on four ranks of one busy machine, over shared memory and TCP. Whole runs scattered by a factor of two, so one job changed between `timer sync` and `timer nosync` every 20 steps. No slow network was at hand.

| 13,500 atoms over shared memory, in ms | First | Second | Third |
|---|---|---|---|
| Predicted gain | 394 | 197 | 84 |
| Real gain | 153 | 71 | 33 |
| 8,150 barriers at their median, after the last entry | 8 | 8 | 9 |
| Those that took over 50 us more | 407 | 203 | 44 |

**Cause.** Nearly all of the predicted gain was time in which a rank had lost its core in a barrier. The replay dropped that with the call, but the machine interrupts the changed job too.

**Failed attempt.** The range's high end kept each dropped call's residual. Of twelve new jobs, the range then held three for one, and the judge's median range grew from 33% to 36% of the change.
But in a table whose barriers took 5 ms once a step, the high end kept none of that time, and why was not found. It was taken out.

Five of the twelve were still slower than their range. Interruptions that fell while a rank waited for others cost nothing then, and the trace does not give their lengths.
Four with 864 atoms, three of them over TCP, were quicker than their range. That was not traced.

**Test.** None. It needs a busy machine.
