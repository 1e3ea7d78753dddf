# The command that an earlier run named was another scenario

**Found by** a tester of the operator's tools (a model) that had not written the code.

**It showed** after an upgrade from 0.2.0, for a run that combined `--trim` or `--shorten` with a delay or a slow-down. The command in its
refusal gave 6.2 s, where the run had 4.2.

**Cause.** Since 0.3.0 mends come first, unless they say `times=predicted`. The stored words were printed as they were.

**Fix.** `upgrade::scenario` adds `times=predicted` to the mends of a run from before that model, wherever the order can matter.
Thirteen scenarios of 0.2.0, most of them with mends among other changes, then gave their old digests again.

**Test.** `mends_of_the_first_two_releases_come_after_the_other_changes`, and the upgrade test of detail, whose stored run of 0.2.0 has such a scenario.

**Cost.** None.
