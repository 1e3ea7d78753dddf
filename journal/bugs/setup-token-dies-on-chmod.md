# A change of mode made an access folder count as a copy

**Found by** a tester of the fixes (a model) that had not written the code.

**Showed as** a refusal of the setup's token by the folder's first cluster. [The fix for copied folders](setup-token-works-in-two-clusters.md) brought it in.

**Cause.** The folder was known by its secret's `ctime`.

**Fix.** It is known by the file's time of birth, where the file system has one.

**Test.** `first_token::a_change_of_mode_does_not_make_a_folder_a_copy`.

**Cost.** No call is added.
