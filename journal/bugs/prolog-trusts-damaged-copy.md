# The prolog trusted a damaged copy of the library

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a crash of every process of the next job, once the host's copy was partly zeros. A power loss can leave it so, and `/var/tmp` outlasts the reboot.

**Cause.** A copy was taken for whole if it had the right length.

**Fix.** The prolog compares its bytes, and replaces one that differs. That holds for the spare and the spools' copy too.

**Cost.** Each prolog reads up to three files of 1.7 MB, from the host's cache after the first time. It was not timed.

**Test.** `record::hung_folders::the_prolog_replaces_copies_of_the_library_that_have_lost_their_bytes`.
