# A failed stat changed an OTF2 import

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** a what-if of 960 ms for 240 with no warning, and with `--partial` as a present rank that was called missing.

**Cause.** Any failure to look at a rank's definitions or events read as their absence.

**Fix.** Only "not found" does. Any other error ends the import.

**Test.** `failed_looks::an_archive_is_imported_whole_or_refused_whichever_call_fails`.

**Cost.** No call is added.
