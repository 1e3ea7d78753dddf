# A copy from before the peers came led alone (closed)

**Found by** the project's own records, and shown on real processes by a tester of the store (a model) that had not written
the code.

**How it showed.** A first server came back on such a copy while its peers were paused. It elected itself, and kept its own
catalogue after they had returned.

**Cause.** An only voter asked nobody after its first 2 s.

**Fix.** With `--join`, it waits until one of those addresses answers. And before it lets in a member that it does not
expect, or takes a message of Raft, it compares logs with that one's voters. If theirs has later voters, it drops its own and
recovers as any old disk.

The fix of [survivor-does-not-restart](survivor-does-not-restart.md) had lifted that wait for every server that had outlived
another, so a take-over's survivor that was rolled back forked despite `--join`. Now the wait is lifted only if the log explains
every address and each refuses connections. One that is silent, or that the log does not know, must answer first.

**Left, and why no server can close it.** Take a cluster of one that is restarted, and its twin that grew, was rolled back, and
reaches no peer. Both have the same disk and the same command line, and hear nothing. Whatever one does the other does, so either
the second answers from its old catalogue, or no cluster of one ever restarts without an operator's word. `--join` is the
difference that the second can be given. It makes none if it names only lost servers whose addresses refuse, and the folder was
rolled back in place.

What such a copy confirms is no longer lost, also if an empty machine joins it. When the others call, the two histories
[are told apart](tried-backup-wins.md), and it ends with an error and keeps its log.

**Test.** `histories::a_copy_from_before_the_peers_came_...` in `crates/control`, which fails with both turned off, and
`a_survivor_that_is_rolled_back_...`, which failed before. `partings::a_copy_that_led_alone_...` shows that its changes are kept.

**Cost.** An only voter with `--join` does not start while none of those answers. That includes a lone survivor whose lost
machines are silent: it needs `--take-over` again, or no `--join`.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. An only voter that restarts waits for a peer, `cluster recover` or `--alone`.
The test is `old_disks::a_device_from_before_the_peers_came_...` in `crates/control`.
