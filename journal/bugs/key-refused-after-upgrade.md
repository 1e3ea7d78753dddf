# A repeated submit got 409 after an upgrade

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A keyed submit for which a published run had stood in was refused once the servers were upgraded.

**Cause.** Such keys were compared by identity, which holds the model's version.

**Fix.** The server finds the run of either kind of key, and compares its stored request with the new one, by meaning.

**Test.** `a_submit_that_is_repeated_after_an_upgrade_finds_its_run` in `crates/server`.

**Cost.** None.
