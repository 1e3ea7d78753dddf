# Two emptier disks got all of a build's tiles

**Found by** a tester of [the fix for full disks](tiles-go-to-full-servers.md) (a model) that had not written the code.

**How it showed.** Of 64 servers two had over four times the others' free space. A build that fits them all together kept failing for space. It was
in no release.

**Cause.** Disks were passed over by comparison with the emptiest, without asking whether the rest could hold the build.

**Fix.** They are chosen by what they can hold together.

**Test.** `a_build_passes_over_full_disks_while_two_machines_have_room` in `crates/server`.

**Cost.** None.
