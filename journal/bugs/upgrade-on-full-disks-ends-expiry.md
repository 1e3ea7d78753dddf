# Traces that are upgraded on full disks never expire (open)

**Found by** a tester (a model) that had not written the code. After a rolling upgrade from 0.6.0 to 0.7.0 on disks with 2 MiB free, ready traces were `failed`, in 5 of 6 tries. They did not expire when due, and were still failed 30 s after room was made. By reading, each stays so until somebody asks about it or runs `rebuild`. One try with later code was inconclusive, since the full cluster did not become healthy.

**Cause.** The rebuild takes a trace's recorded run away (`control/src/catalogue/builds.rs`) and fails for good after 12 tries. Expiry needs a trace that answers, whatever summary it has. `rebuild_all` in `server/src/upgrade/mod.rs` does not return to those that found no room.

**No fix has been tried yet.** The likeliest lets any trace with a summary expire, and repeats a rebuild once there is room.

**No expected failure.** It needs the binary of an earlier release, which CI does not have.
