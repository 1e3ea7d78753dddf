# The documents promised wrongly (partly open)

**Found by** a model that listed the promises, and had not written the code.

**Showed as** a README that knew no loss or wrong answer, three bugs that were listed as limits, exceptions that were added to promises after failing runs, and pages that contradicted each other.

**Fix.** The README lists the open bugs, and those limits are gone. The exception for a repeated chunk is withdrawn. The pages now agree on full disks, on when a trace's age begins, on a snapshot's expiry and on who makes a cluster's id.

**Open.** Some known issues have no expected failure, as their entries say. `ripplecast-faults upgrade` from 0.5.0 fails with answers that differ from its reference.
The checker seems to assume one model for both releases, which was not confirmed.
