# Loads that drift a little between deals had more stalls than in 0.3.0

**Found by** a tester of the answers (a model) that had not written the code, as a lead: a healthy job with sawtooth loads went from no stalls to 92. That job was not kept. The model that mended it found others among random ones, such as one that went from 1 to 155.

**Cause.** A loss is notable from three times the middle rank's worst overrun. Once most of a drift was booked as moved work, or as stretches, that floor fell, and the rest stood out. And loads that moved by under 6% were never compared with their peers'.

**Fix.** The floor is at least one and a half times the worst that the program's own load does to the middle rank in a step. Loads are compared from a movement of 2% on, and a rank is lighter by six of that comparison's errors, and not only by 6%.

| 100 healthy jobs of 8 ranks, whose loads drift by up to 6% in each 50 steps | 0.3.0 | Before | After |
|---|---|---|---|
| Jobs with stalls | 71 | 72 | 37 |
| Stalls | 3,274 | 3,413 | 956 |

**Failed attempt.** Where work is dealt often, excusing whatever grew by under 1.5 times the largest deal took another 15% off the false stalls of 350 sawtooth jobs. It hid a fault that had been the only finding in a job with deals, and was not kept.

**Test.** `moving::loads_that_drift_a_little_between_deals_have_no_stalls`.

**Cost.** In a job whose load moves, a stall under 0.8 ms must be half as large again as that load. Such jobs' tables hold up to a million more numbers. Speed was not measured.

**Left.** The last steps before a deal can still be stalls, as the table shows: see [the other entry](rebalanced-job-stalls-by-size.md).
