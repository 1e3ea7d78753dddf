# Many full disks outweighed two with room

**Found by** a tester of [the choice of a build's disks](two-roomy-disks-take-all-tiles.md) (a model) that had not written the code.

**How it showed.** Ten disks were down to their reserve of 10 MiB, and two had 50. The build kept failing for space. It was in no release.

**Cause.** The catalogue lists free space with the reserve in it, so ten times 10 seemed more than twice 50.

**Fix.** Where no choice surely fits, every other attempt takes the fullest disk's free space for reserve.

**Test.** `a_build_passes_over_full_disks_while_two_machines_have_room` in `crates/server`.

**Cost.** Such a build may lose one attempt. Listing each disk's reserve would avoid that, and was not tried.
