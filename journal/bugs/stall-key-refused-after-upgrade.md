# A repeated submit that removes a stall got 409 after an upgrade

**Found by** a tester of the core (a model) that had not written the code.

**Cause.** 0.5.0 stored the stall's origin as ordinary changes, and this release stores the stall beside it.

**Fix.** A request is compared in the form in which the other was stored. From this release on that goes by the stalls alone.
If `why` now finds another origin than 0.5.0 did, nothing shows that the two requests were the same, and the refusal stays. It names the run.

**Test.** `a_submit_that_is_repeated_after_an_upgrade_finds_its_run`, in `crates/server`.

**Cost.** None.
