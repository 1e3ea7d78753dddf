# Alerts are lost or false (closed)

**Found by** a tester (a model) that had not written the code. A hiccup muted a rank's later stall. A healed cut made healthy jobs `silent`, and a job that died before its first chunk never was. The example rule fired after a start-up loop, and never for an early slowdown.

**Causes.** The command knew a fault by its kind and ranks. An owner counted the time since its last read as the job's silence, and a job without reports had none. The rule's baseline was the gauge's own past, which may be another loop's, or empty, or slow already.

**Fix.**
- `cli/src/commands/faults.rs` knows a fault by ranks, steps and size. One that lasts goes on into the next steps.
- An owner that has not read for 15 s answers "unavailable", so the next holder answers, and it gives no gauges. An empty trace's silence counts from its creation.
- The server has the baseline, since only it knows which steps are the job's. `ripplecast_job_slowdown_ratio` divides the quickest of the latest stretches by the quickest ever, and the rule reads that.

**Baselines that lost,** by reasoning. The job's median is slow already if the slowdown came early. Its first steps are too quick if they end before the first output. The lowest mean, against the latest mean, calls output a slowdown. The quickest against the quickest has none of these faults.
Its price is that a job whose work really grows by a fifth raises the alert, and that a slowdown with a period of over a minute does not.

**Tests.** `faults::each_fault_is_new_once`, `a_failure_to_read_is_no_silence_and_a_job_that_never_sent_anything_is_silent` and `output_and_stalls_are_no_slowdown_and_one_shows_whenever_it_began`.

**Cost.** One more gauge for each job, and one listing of rank 0 at each read of a job that has sent nothing.
