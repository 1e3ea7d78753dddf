# Stand-ins that started again took data under their mountpoints

**Found by** a tester of [the fix for remounted servers](remounted-servers-are-held-back.md) (a model) that had not written it. That fix did not cause it.

**How it showed.** Three of seven servers had run on bare mountpoints in turn, and were remounted. Before those stand-ins had left, all three machines booted bare again, and took an upload.
After the remount 5 to 10 of 256 chunks were unavailable, and after `forget`, which the manual advised, they were gone.

**Cause.** Only new servers were held back, and a stand-in that returned looked like a volume that does. It even dismissed the real server, which had joined anew and taken no data, as *its* stand-in.

**Fix.** The catalogue keeps when each server first joined, also for the last 1,024 that left. One that starts in the folder of an elder counts as a newcomer, however often it has run there, and the elder stays needed.
Status also names the needed servers in whose folder another has started, and says how to get their data.

**Tests.** `custody::stand_ins_that_start_again_…` and `servers_that_once_left_…` in `crates/control`. With seven real servers the case lost 7 of 256 chunks before, and none after, in one run each.

**Cost.** Going back to the bare mountpoints no longer undoes a remount of several machines: their real servers stay needed. [Nor does a remount heal](elder-stand-ins-hold-back-volumes.md) where the bare ones came first.
The way out is to start the hidden folders elsewhere and drain them, which lost nothing with three servers and with seven. The catalogue has two new fields, in the unreleased version 4.
