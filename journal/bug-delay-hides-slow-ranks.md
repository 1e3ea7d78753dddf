# A recurring delay can hide the ranks that are always slow

**Open. Found by** a tester of the answers (a model) that had not written the code, in one of 15 like plants. 0.3.0 does not have it.

**How it shows.** Run the real `mitgcm-12` with `--delay rank=3,step=2,4,6,8,10,12,for=750us`. The five slow ranks vanish from `diagnose`,
`lost_ns` falls from 12.7 to 0.3 ms, and `stalls` names the unchanged rank 0. Delays of 400 us and 1.5 ms do no harm.

**Cause.** `offsets` in `excess/peers.rs` bounds a load's scatter with `calm_flutter`. With plain `flutter` there, the answer is right again.
How the changed load then hides the other ranks was not traced.

**Why it stays.** Plain `flutter` takes the stalls of a rank that stalls in most steps for its load: seed 40587 of [diagnose-misses](bug-diagnose-misses.md).
Going back would trade one wrong answer for another.

**Test.** It has no expected failure. Only the real trace shows it: 63 made-up jobs of the same shape did not.
