# A further `--mend` clause lengthened a cell (fixed)

**Found by** the judge's checker, in seed 50002912 of `RIPPLECAST_DIAGNOSED`: one of 3,000. A finding's flags, added to those of the finding
that hides it, made rank 52's `advect` in step 26 longer by 7 us. They also moved its 42 later steps, which they do not name.

**Cause.** The selected steps of a stretch all lose one share, the mean of theirs. It was taken over the union of all clauses. So a clause
that added a step joined two parts of the stretch, and changed the share of every step in both.

**Fix.** A share is taken over each clause's own range of steps, and a step that several clauses select loses the largest of their shares.
A level's share is worked out apart from the delay's. A single clause of delays or of levels does what it did, and the order of clauses does not matter.

**Rejected.** Taking each cell exactly to its reference is simpler. But the mended rank would then have no scatter of its own, so among few
peers the replay would gain more than a real repair. Letting the first clause win would make the order of flags matter.

**Tests,** in `crates/blame`: `losses::a_further_clause_lengthens_no_cell_and_changes_none_but_its_own` and
`losses::the_checker_accepts_the_hosts_and_flags_of_overlapping_findings`.
