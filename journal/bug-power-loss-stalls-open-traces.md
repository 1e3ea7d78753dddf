# After a power loss, open traces wait for the last machine (open)

It is a cost of the fix of [two-variants](bug-two-variants.md), which stays, since two acknowledged values are worse than a wait.

**Found by** a tester (a model) that read that fix, and had not written it.

**How it shows.** Five servers are killed during an import, and four return. Uploads to that trace get 503, even of chunks that were acknowledged, and the repeated
import does not end. 0.3.0 ends it. Nothing is lost, and the 503 names the server and the cure. On a busy machine, an import under another name took 0.3 s meanwhile,
and so did the repeated one after `cluster forget`. It also ends when the fifth returns.

**Cause.** Any of the four may be on an old copy of its disk, and so may lack bytes that only it and the fifth acknowledged. That doubt ends only when every needed server answers.

**Why new keys must wait.** Take a key that none of the four has. Either it is free, or the fifth and one of the four acknowledged it, and that one's disk went back to just before.
Disks and catalogue are the same in both cases, and in the second, taking other bytes gives the key two values. An interrupted import nearly always has such keys.

**What did not work.** Acknowledging bytes again if two live holders have them and no rival is seen. Repair also spreads what a failed upload left, so those
bytes can be on every live holder while the acknowledged ones are away. With that shortcut,
`variants::bytes_that_all_live_holders_have_…` in `crates/store` got a second value acknowledged. It stays as a guard.

**Not tried.** Both need new evidence, written before the power fails:

- If the catalogue noted the first new key that a trace takes after a change of membership, traces without that note could take their stored bytes again, and seal if whole.
  That costs a commit in an upload, and new keys would still wait.
- If an upload waited for its third *write*, or had the catalogue note the miss, two restarted holders could vouch that a key is free, as only one disk is old at a time.
  Every upload would then wait for its slowest disk.

**Expected failure.** `tests/known_issues/cluster/power-loss-stalls-open-traces.py`.
