# A run that waited through an upgrade was not calibrated

**Found by** a tester of the operator's tools (a model) that had not written the code.

**It showed** as a `--costs model` run, queued under 0.2.0, that was published with a mean step +3.13% off, where the same request gave +0.19%.

**Cause.** A run's spec is completed when it is submitted. One from before an upgrade lacked its calibration or had an old model's, lacked its range, and had mends that now mean something else.

**Fix.** Each attempt at a run that is older than its trace's graph first completes the spec as a submit would (`run/renew.rs`). The command `Restate` puts it in the catalogue under the attempt's fence, so that
members and later questions read the same.

**Test.** `upgrade::a_run_that_waited_through_an_upgrade_gives_what_its_request_gives_now`, in `crates/cli`.

**Cost.** One more command in the Raft log.
