# After a recovery, a trace whose pin was lost expired

**Found by** a tester of the core (a model) that had not written the code, by reading.

**How it shows.** A trace is pinned, or its lifetime lengthened. The cluster is then recovered from a survivor or a copy that lacks that change, and deletes the trace's events.

**Cause.** A recovery may lose changes, and expiry took the absence of a pin as proof that there was none.

**Fix.** A recovery turns expiry off and says so, unless every majority of the voters has its own or moved folder among the survivors. So does a copied folder of `serve --alone`, which a tester of the fix (a model) found missing. That warns only in its log. Quotas stay. A restore has never had these settings.

**Test.** `retention::a_recovery_that_may_have_lost_a_pin_…` and `a_server_that_is_alone_on_a_copy_…` in `crates/cli`.

**Cost.** After such a recovery an admin must set `ripplecast retention` again.
