# Stand-ins that start again take data under their mountpoints (open)

**Found by** a tester of [the fix for remounted servers](bug-remounted-servers-are-held-back.md) (a model) that had not written it. That fix did not cause it.

**How it showed.** Three of seven servers had run on bare mountpoints in turn, and were remounted. Before those stand-ins had left, all three machines booted bare again, and took an upload.
After the remount 5 to 10 of 256 chunks were unavailable, and after `forget`, which the manual advised, they were gone.

**Cause.** Only new servers are held back. A stand-in that returns looks like a volume that does.

**Tried.** No code. The manual now says to remount one machine at a time, which lost nothing in two tries and needs no `forget`.

**Expected failure.** `custody::known_issues_stand_ins_return_and_take_data` in `crates/control`.
