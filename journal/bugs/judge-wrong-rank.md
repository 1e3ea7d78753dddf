# `stalls` or `why` blames an innocent rank

**Fixed,** by [naming what was measured](../measured-before-replayed.md). In 8200012 and 8200149, a polling loop's pause after a small stall was
charged to the rank that polled. 8300166 without regions listed 13 us of a clean rank, and 8300268 put a node's slight stretch in a pipeline on rank 28.
They run with 9000920 in `judged::delays_that_a_replay_of_the_step_does_not_show_are_named`.

The earlier seeds are fixed by [the rebuild on the loss table](../why-on-the-loss-table.md), which has the scores on fresh seeds. 2100799 and 9001429 now run with those that were once missed.
The rest is how it stood in 0.4.0.

**Found by** the project's own records, with the judge. Two more seeds came from 600 fresh ones, and miss in 0.3.0 too. Those from 9000000 on came from 3,000 more.

**How it showed,** with each seed's cause and fix:

| Seed | Was blamed | Cause | Fix |
|---|---|---|---|
| 2100357 | The ordinary work of another model's rank | That work filled the step's path, so the search did not look further back for why it began late | Ordinary work never ends the search |
| 2200042 | The same | Work that half of a role has counted in their loads, so the role's level jumped when one of them stalled, and hid most of the stall | Loads go by the regions that most members have |
| 2200487 | A healthy rank, after three that are 3% slower | A slow node took in each of its ranks within 2% and the node's spread | Not one that is nearer to its peers, and beyond that spread |
| 2008457 | A clean rank, for 1.2% of a step | Of two peers, one was the level in nearly all steps, and its scatter of about nothing was taken for both | Among up to three, a region scatters at least as the noisiest one's neighbouring steps show |
| 2015234 | A clean rank's send, under drift | The errors of estimated clocks lie in calls | A slight excess in calls is then no rank's |
| 2014080 | Slow transfers | The stall that polling loops echoed was looked for in 16 steps only | The search goes back while long steps follow each other. The answer is "cannot tell", with the culprit as its candidate: no edge ties an overslept poll to a stall |

**Scores.** With the first six fixes, and the first ones of [false "healthy"](judge-false-healthy.md) and of [`diagnose`](diagnose-misses.md), on fresh seeds 7000000..7002999: no wrong rank before or after, 2 and 1 false "healthy",
26 and 24 "cannot tell". No seed got worse. Of 12 real traces, ten give the same words, one a stall's size that differs by 0.7%, and one another step for its slow transfers.

With the later fixes of both entries, `why` was also asked about three steps and two waits of each trace, chosen without regard to the fault.
On seeds 9000000..9002999, which helped to choose the fixes, wrong ranks fell from 2 to 1, and false "healthy" from 3 to 2.
On fresh seeds 9200000..9200999, the judge finds no wrong answer before or after. Two of those fixes were then undone, which brings back one of the two wrong ranks.

The 2,148 answers about the 12 real traces kept their words.

**Tests.** The seeds that are right run in `judged::seeds_that_were_once_missed_are_right`.

**Cost.** With estimated clocks, a rank that freezes inside a call for under 0.8 ms is not named. Speed was not measured.

**Left.** In 2100799, five of 18 ranks are another model with more work, and have the others' regions, or none. Telling models apart by their calls
mended that, but [hid slow nodes](slow-inner-node-is-another-model.md), and was undone.

In 9001429, three ranks are named for the first found step. Each rank guesses by itself where that begins, and theirs took in one more of the program's.
Excusing that [hid stalls](first-found-step-hides-stall.md), and was undone.

In 9000920, a lighter model fills just half of one of two nodes, and so is that node's middle. The other node, and then the rest of the first, are called slow.
Its ranks poll, so their calls do not tell the models apart. Calling no node slow if half of the other nodes' ranks take just as long mends that seed,
and changed no answer in 395 fresh programs. It was not kept, since its checks on real traces were not finished.

The records say that in 6 of 173 faults planted in real traces, no finding of `diagnose` covered what `stalls` put first. Those recordings were not at hand.
`benches/planted.py` now checks it: in four other traces it is so for 2 of 204 faults, and for 4 in 0.3.0. Each of those stalls gains 0.1 to 0.2% of the run, and is too slight for a finding.

**Tried, and undone.** Under 30% of scatter, 8 of 600 clean runs in `books.rs` name a rank. With `KNOWN_ERROR` at 1 none does, but a rank that is a tenth slower is then named in 300 of 600 runs, down from 472.

**Seed 42002138** named a rank because clock repair had left two coupled models up to 1.7 ms apart, and the calls that were then moved cut five ranks' compute.
One model always waited in a synchronous send, so its messages bounded the offset loosely. That send's end now bounds it from the other side.
