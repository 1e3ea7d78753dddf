# A build put tiles on full disks, and waited for room beside empty ones

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Of 27 servers nine were full and 18 empty. Two of five builds never ended.

**Cause.** Only chunks were placed by free space. Each new attempt also took the first one's servers again.

**Fix.** A build takes as many of the emptiest disks as can each hold an equal share, or else those whose equal shares come to the most. An attempt
chooses afresh if a saved server is no longer among them.

**Failed attempt.** Passing over disks with under a quarter of the second largest free space [left too few](two-roomy-disks-take-all-tiles.md).

**Test.** `a_build_passes_over_full_disks_while_two_machines_have_room` in `crates/server`, and the finder's script on real servers.

**Cost.** Those servers' cores do no building, and runs fetch tiles to use them.
