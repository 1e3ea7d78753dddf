# Periodic noise in a crowd missed its 1% on even steps

**Found by** the model that gave the test of restarts new cases, in place of two that [no longer restart](periodic-noise-changes-clock.md).

**It showed** as 1.9% ± 0.4 more added time than with `--noise-clock exact`, for detours of 1 ms every 57 ms on 512 ranks with steps of exactly 98 ms, one of which leads by 0.7 ms.
With steps of 105 ms it was 0.9% ± 0.1. At 18 other lengths and leads it was under 1%, and at all but one of those under 0.1%.

**Cause.** In a crowd no one rank's phase was thought to matter. That of a rank which leads every step does. With their detours, four such steps last seven periods, and lock on to them.

**Fix.** Repeating noise keeps one clock in a crowd too, if the recorded steps mostly differ by under a third of a detour. Steps that scatter more cannot lock.
The rule reads only the recording, so a further change meets the same detours. Steps that only a change makes even, as `--balance` might, still restart.

**Taken [only later](even-steps-of-three-rounds-restart.md).** One clock for all repeating noise. Real traces showed under 0.4% with restarts, and it took 1.4 to 4 times as long on generated ones, on one busy machine.

**Tests.** `noise::repeating_noise_has_the_exact_clocks_digests`.

**Cost.** Such runs take as long as with `--noise-clock exact`, and get its digest.
