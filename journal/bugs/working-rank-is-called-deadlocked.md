# A rank that works between probes is called deadlocked (open)

**Found by** a tester (a model) that had not written the code. A rank works in items of 30 us with an `MPI_Iprobe` after each, while its peer waits in a sum. Killed meanwhile, the job "was deadlocked", though it ends well if left alone. With items of 300 us both readings are given. 0.7.0 does the same.

**Cause.** `agent/src/whereabouts.rs` takes polls that are under 100 us apart on average for a spin. That mean includes the polls' own time.

**No fix has been tried yet.** A lower bound would hedge real deadlocks whose `MPI_Testall` is slow. The likeliest fix has the rank's slot add up the time between polls.

**Expected failure.** Under this name.
