# `stalls` or `why` blames an innocent rank

**Partly open.**

**Found by** the project's own records, with the judge. Two more seeds came from 600 fresh ones, and miss in 0.3.0 too.

**How it showed,** with each seed's cause and fix:

| Seed | Was blamed | Cause | Fix |
|---|---|---|---|
| 2100357 | The ordinary work of another model's rank | That work filled the step's path, so the search did not look further back for why it began late | Ordinary work never ends the search |
| 2200042 | The same | Work that half of a role has counted in their loads, so the role's level jumped when one of them stalled, and hid most of the stall | Loads go by the regions that most members have |
| 2200487 | A healthy rank, after three that are 3% slower | A slow node took in each of its ranks within 2% and the node's spread | Not one that is nearer to its peers, and beyond that spread |
| 2008457 | A clean rank, for 1.2% of a step | Of two peers, one was the level in nearly all steps, and its scatter of about nothing was taken for both | Among up to three, a region scatters at least as the noisiest one's neighbouring steps show |
| 2015234 | A clean rank's send, under drift | The errors of estimated clocks lie in calls | A slight excess in calls is then no rank's |
| 2014080 | Slow transfers | The stall that polling loops echoed was looked for in 16 steps only | The search goes back while long steps follow each other. The answer is "cannot tell", with the culprit as its candidate: no edge ties an overslept poll to a stall |

Seeds 2100357 and 2014080 still have [a false "healthy"](bug-judge-false-healthy.md).

**Scores.** With the fixes of that entry and of [`diagnose`](bug-diagnose-misses.md), on fresh seeds 7000000..7002999: no wrong rank before or after, 2 and 1 false "healthy",
26 and 24 "cannot tell". No seed got worse. Of 12 real traces, ten give the same words, one a stall's size that differs by 0.7%, and one another step for its slow transfers.

**Tests.** The five seeds that are right run in `judged::seeds_that_were_once_missed_are_right`.

**Cost.** With estimated clocks, a rank that freezes inside a call for under 0.8 ms is not named. Speed was not measured.

**Left.** In 2100799, five of 18 ranks are another model with more work. Without regions, they look like five slow ranks with about as many calls. With regions, they are compared with all 18, in the work
that they share, and the one that is 3% slower than the other four does not stand out. Roles would have to follow the communicators, which the table of excess does not read.

The records say that in 6 of 173 faults planted in real traces, no finding of `diagnose` covered what `stalls` put first. Those recordings were not at hand.
`benches/planted.py` now checks it: in four other traces it is so for 2 of 204 faults, and for 4 in 0.3.0. Each of those stalls gains 0.1 to 0.2% of the run, and is too slight for a finding.

One more kind has no test, and was not looked at again. Under 30% of scatter, `books.rs` allows 2.5% of clean runs to name a rank.

**Expected failure.** `known_issues::judge_wrong_rank`, in `crates/blame`.
