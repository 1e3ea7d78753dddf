# Quotas count the wrong traces (open)

**Found by** testers (models) that had not written the code.

**Showed as** a colleague's `watch` that filled a user's quota, and as open traces that pass it without bound.

**Cause.** A temporary snapshot belongs to the job's owner, and `count_family` in `control/src/catalogue/traces.rs` counts it. An open trace has no size in the catalogue.

**No fix was tried.**

**Expected failure.** `tests/known_issues/cluster/quota-counts-wrongly.py`.
