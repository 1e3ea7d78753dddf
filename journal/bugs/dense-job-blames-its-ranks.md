# A sound, dense job's ranks got more faults than in 0.5.0 (fixed)

**Found by** a check with a known answer, which a model had written for an earlier release.

**How it shows.** A sound job makes about a million calls a second on each of two cores, which its agents share. In the best of three recordings, `diagnose` put 3.1 to 3.7% of the run on stalls of its ranks, in each of three tries.
0.5.0 put under 2% there in both of two. Commit 7ab144a4 has it too.

**Cause.** It has not been traced, and at least part of it lies in the analysis. On one recording of 0.5.0, that release had one such finding, of 28 ms, and this one has seven, of 95 ms in all.
Most say that a rank was preempted, or computed longer in some steps. Whether those ranks lost that time to the agents or to the machine was not examined.

**Traced.** Commit 2fe0de15 listed every stall of half a step, since floors had denied real losses in long runs. With steps of 50 us, any interrupt is such a stall.

**Fixed.** A stall is news only if other ranks seldom have its like. The others are one line, which has their sum and blames no rank. See [one set of cells](../findings-of-one-set-of-cells.md).
A rank that loses far more than its peers is still named, also if the recorder's agent took its core. In three recordings on a machine that was itself overloaded, the ranks' faults fell from 20, 21 and 19% of the run to 0, 6 and 15%.

**Tests.** `findings::lengthening_a_sound_run_adds_no_faults_and_one_line_has_its_small_delays` and `findings::a_stall_that_stands_out_from_such_noise_is_named_however_long_the_run`.
They replace a script that recorded a real job, and depended on the machine's load. That recording was not repeated on a quiet machine.
