# An export over HTTP/1.0 got the length of another history's run

**Found by** a tester of [the fix for long exports](long-export-behind-nginx.md) (a model) that had not written it. That fix caused it, and no release has it.

**How it showed.** After two take-overs, the half that gave up its history sent 204 of 267 MB as a whole file.

**Cause.** A counted length was kept under the run's short name, which [two histories can share](ids-come-back.md).

**Fix.** It is kept under the run's tagged id.

**Test.** `a_length_is_not_that_of_a_deleted_run_or_of_another_historys` in `crates/server`.

**Cost.** None.
