# A take-over beside a live majority

**Found by** two testers (models) of the store and of the operator's tools, which had not written the code.

**How it showed.** A voter was off while the cluster moved to other machines. Started with `--take-over`, it forked the
cluster or wrecked the others' logs.

**Cause.** It asked only the voters of its own old log. And servers that held more of the old history applied the new one on
top of it.

**Fix.** For 2 s it asks every server that its log, its catalogue or `--join` names, and the voters that those name. It does
nothing if a majority of the newest voters answers, and is refused if a newer log does. A take-over begins a reign of 2^32
terms, and a server drops a log of an earlier reign as a whole, running or not. Its first entry skips versions and run
numbers, so every copy in memory is replaced.

**Test.** `histories::taking_over_is_ignored_beside_...` and `servers_that_outlive_a_take_over_...` in `crates/control`, each
of which fails with its part turned off; `ripplecast-seeded histories`.

**Cost.** A take-over waits 2 s, and up to 2 s more for silent machines. Afterwards `raft_term` and `catalogue_version` are
very large, and runs are numbered from about a million.
