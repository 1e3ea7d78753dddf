# Repairing clocks can leave a rank's compute with no length (open)

**Found in** seed 41000202 of `RIPPLECAST_JUDGED`, under drifting clocks: rank 42 has no compute time left in a region. The planted fault is still named, but that rank's rows are not its own.

**Cause.** Not traced. A call that is shifted to end after its cause takes the time from the compute that follows.

**Expected failure.** None.
