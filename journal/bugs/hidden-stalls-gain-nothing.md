# Two stalls that hide each other gain nothing (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. Two stalls of 200 ms whose waves merged each gained under 1 ms, and neither was `behind`.

**Cause.** Only a finding in the same steps was taken to hide another.

**Fix.** Failing that, up to four costlier findings are tried by replay.

**Test.** `several::two_stalls_whose_waves_merge_are_both_listed_and_priced`.

**Cost.** Not measured. Up to four more replays for each hidden finding.
