# After a failed rebuild, refusals blamed the timeline and named no cure

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A server was upgraded with too little `--memory`, and then got enough. `why` said for good that this release does not give the timeline again, and the `run` that it printed failed with the stale refusal.

**Cause.** An upgrade repeats only a rebuild that found the disk full. The refusal of detail did not look whether the trace had failed, and no message named `rebuild`.

**Fix.** Each refusal for such a trace gives the build's own cause, and `ripplecast rebuild NAME`. It is not repeated unasked, since a build that kills servers would do so at every question.

**Test.** `upgrade::tests::a_refused_rebuild_keeps_…` in `crates/server` checks the cure. The refusal of detail was tried on a real upgrade, and has no test.

**Cost.** None.
