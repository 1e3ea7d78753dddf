# Openraft's deadlines, and its storage suite

Openraft gives each call a `soft_ttl`, and we ignored it. For appends and heartbeats it is three quarters of the heartbeat's period, 75 ms.

| Option | Outcome |
|---|---|
| Fail each call at `soft_ttl` | Rejected on paper. An append waits for the follower's fsync, so a disk or link slower than 75 ms would never commit, and the lease allows a round trip of 1 s |
| Lengthen the heartbeat's period | Rejected. It would have to be over 10 s |
| Past `soft_ttl`, go on only while the peer answers pings | Chosen. Openraft's documentation prefers a keepalive to a timeout for each call. An append to a silent peer now ends after about 2 s, and not 10 |

Heartbeats and trial votes wait for no disk, so they are their own keepalive, and keep its limit of 2 s. A snapshot ends at its `soft_ttl`, which is configured to the 30 s that it had.

`install_snapshot` published the catalogue before the snapshot was durable. It now decodes, commits and then publishes. `raft/conformance.rs` tests that on a full disk, and runs openraft's storage suite.

## What we rely on beyond its documentation

So the version is pinned. These tests of `crates/control` use each behaviour, and must pass with any other.

| Behaviour of 0.10.2 | Test |
|---|---|
| It does not cut off a call that outlasts `hard_ttl` | `slow_disks_and_slow_links_still_elect_and_finish` |
| It ignores the log id in a heartbeat's reply, so one may be answered while Raft waits for the disk | `a_voter_of_three_whose_write_is_only_slow_…` |
| It accepts a snapshot's acknowledgement for a vacant seat | `a_vacant_seat_goes_to_a_server_that_stores_the_log_…` |
