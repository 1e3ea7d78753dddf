# A failed read was blamed on an archive's steps

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** "rank 2 goes on to step 121 after it left step 120", for a sound archive under `--step-region`.

**Cause.** The look ahead for another step took an error for the end of the file.

**Fix.** The error is kept, and ends the import.

**Test.** `failed_looks::an_archive_is_imported_whole_or_refused_whichever_call_fails`.

**Cost.** No call is added.
