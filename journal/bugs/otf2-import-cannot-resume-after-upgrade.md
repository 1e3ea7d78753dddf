# An OTF2 import cannot resume across an upgrade (open)

**Found by** a tester (a model) that had not written the code. An import that the command of 0.6.0 began or finished is refused by later ones with "another trace is named". That was so for all six archives tried. Tables and `generate` resume. Nothing is lost.

**Cause.** The reader's version (`READING` in `formats/src/otf2/mod.rs`) is part of every archive's fingerprint, even where both releases read the same events.

**No fix has been tried yet.** The likeliest compares the chunks that are already there when only that version differs.

**No expected failure.** It needs the binary of an earlier release, which CI does not have.
