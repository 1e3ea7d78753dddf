# A page of zeros made the OTF2 reader skip the rest of a chunk

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a false finding of 614 ms, or a refusal as a cycle, when an archive with one zeroed page of 4 KiB was imported with `--partial`.

**Cause.** A zero byte in a record's place ends a chunk. The reader went on in the next one, up to 1 MiB later.

**Fix.** A chunk ends only if the rest of it is zeros, and it has held as many events as its header says. Otherwise the file is damaged there: the import is refused with
that cause, and `--partial` keeps the steps before it.

**Test.** `otf2::file::tests::zeros_within_a_chunk_or_up_to_its_end_are_damage`.

**Cost.** None: all 13 real traces import as before.
