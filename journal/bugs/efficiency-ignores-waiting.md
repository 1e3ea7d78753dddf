# Efficiency ignores the waiting beside it (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. `waits --steps` gave 99.6% beside 3.8 s of compute and 4.8 s of waiting.

**Cause.** It divided by the time between the last rank's ends of the steps. Ranks that run ahead wait before that.

**Fix.** The time is at least the mean rank's compute and waiting, and the difference counts as serialisation. That job has 44.2%.

**Test.** `several::the_efficiency_of_steps_that_a_wave_crosses_has_their_waiting`.

**Cost.** None.
