# A calibration went on after its client had left

**Found by** the project's own records, and a tester (a model) that had not written the code gave it a script.

**How it showed.** It took 1.3 s more of processor time, and held its memory and the server's turn.

**Cause.** Its threads were never asked to stop.

**Fix.** They stop when the caller leaves, or the trace is deleted.

**Test.** `a_calibration_stops_when_its_client_leaves` in `crates/cli`.

**Cost.** A client that gives up and asks again starts it afresh.
