# A drain that left one machine was accepted if its server was down

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Of three machines, one was drained, and then one that was down. Uploads were refused from then on.

**Cause.** The check applied only to servers that were up.

**Fix.** It applies to all. `cluster forget` still removes a server that is gone for good.

**Test.** `custody::a_drain_that_leaves_one_machine_is_refused_…` in `crates/control`.
