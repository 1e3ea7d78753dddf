# The parts of one import were read by two releases

**Found by** a tester of the operator's tools (a model) that had not written the code.

**It showed** as a trace with a third digest, and no word of it, when 0.2.0 had uploaded one `--part` of HPCC's archive and this release the other.

**Cause.** An archive's fingerprint has not changed since 0.2.0, but its reading has. A part compared only its own ranks with what was stored, and those were not there yet.

**Fix.** Before an import adds to an earlier release's unfinished trace, it compares all stored ranks with its own reading, as it [already did](import-again-after-upgrade.md) where the fingerprint
was in doubt. A difference is refused with the advice to pick another name. Imports that 0.3.0 began of three archives are finished as before.

**Test.** `upgrade::a_part_adds_nothing_to_an_import_that_an_earlier_release_read_otherwise`, in `crates/cli`.

**Cost.** Each part of such an import reads the whole input once more.
