# An OTF2 import could not resume across an upgrade

**Found by** a tester (a model) that had not written the code. An import that the command of 0.6.0 began or finished is refused by later ones with "another trace is named". That was so for all six archives tried. Tables and `generate` resume. Nothing is lost.

**Cause.** The reader's version (`READING` in `formats/src/otf2/mod.rs`) is part of every archive's fingerprint, even where both releases read the same events.

Another tester (a model) found the opposite. The reading of GPUs had changed since 0.7.0 and the version had not, so parts from the two commands made one trace, which predicted 380 ms for 221. That of threads had changed too.

**Fix.** An archive's fingerprint has the last version that changed how *it* is read: 7 if a rank has further threads or a GPU, and else still 6. An import of a whole archive of the second kind also joins a trace of version 5, since it sends every chunk, and a different one is refused.

**Not taken.** Letting a `--part` join one of version 5. Nothing would compare the other parts, whose counts of waits for files may differ.

**Cost.** An import with threads or GPUs that an earlier command began needs a new name.

**Test.** `uploads::an_archive_joins_…` in `crates/cli`, with the fingerprints that 0.6.0 and 0.7.0 gave.
