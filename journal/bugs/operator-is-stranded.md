# Three commands left the operator with no way on (closed)

**Found by** testers of clients' histories and of the operator's tools (models) that had not written the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of four servers one was dead, and another's drain waited in silence | Data is handed over only once it has three holders, as long as a third machine is listed | That stays, since the dead one may return. `cluster status` says what the drain waits for, with the `cluster forget` that ends it, and `cluster drain` points there | `custody::a_drain_that_waits_for_a_dead_server_names_it` in `crates/control` |
| After a change of the secret, no admin token could be had if the servers' folders were read-only | `access setup` dropped the cluster's salt with the old secret | It keeps the salt. Where the folder never had it, the server's refusal gives the `access first-token` command | `access::the_setup_of_a_new_secret_...` in `crates/server` |
| `cluster up` failed on one moved folder | It asked for a recovery while the others elected a leader, and passed the refusal on | After a refusal it looks whether a server has become ready, and then goes on | `local_cluster::up_lets_one_moved_folder_join_the_others` in `crates/cli` |

**Cost.** A `cluster up` whose recovery fails for another cause says so 10 s later.
