# Waits for a voter named no cure, or a wrong one (closed)

**Found** by a developer (a model) while reproducing three reports on vacant seats, by a tester of the operator's tools (a model) that had not written the code. Those reports were lost, so this may not be one of them.

| State | It said | It now says |
|---|---|---|
| An emptied server reaches its cluster, which has no majority | Run `cluster init`, which is refused, or give the `--join` that it has | Which server it has reached, and that one's cure |
| One of two servers is emptied, and the other runs | Start the others, or recover if most are gone. Its status had no cure | Recover if half are gone or have lost their folders, in the status too |
| A restarted voter needs only a third server to go on for a lost one | Mount volumes, or recover, which voids all tokens | First start any server that is down |
| A dead server is covered, and no other can take its vote | Copies of the log are "still to be made", for ever | Start it, add a machine, or run the `cluster forget` that is given |

**Cause.** Each sentence was written for one state, and was also given in others.

**Tests.** `seats::both_of_two_servers_...` and `a_voter_that_waits_...` in `crates/control`, and `lifecycle::the_status_names_a_cure_...` in `crates/server`. They also apply the cures.

**Cost.** A client that knows only such an emptied server waits as for any cluster without a majority.
