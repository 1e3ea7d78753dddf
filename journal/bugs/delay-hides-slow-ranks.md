# A recurring delay hid the ranks that are always slow

**Found by** a tester of the answers (a model) that had not written the code, in one of 15 like plants. It was in no release.

**How it showed.** On the real `mitgcm-12` with `--delay rank=3,step=2,4,6,8,10,12,for=750us`, the five slow ranks vanished from `diagnose`,
`lost_ns` fell from 12.7 to 0.3 ms, and `stalls` named the unchanged rank 0.

**Cause.** A fix for one seed of [diagnose-misses](diagnose-misses.md) bounded a load's scatter more tightly. How that hid the other ranks was not traced.

**Fix.** That fix was undone. It had gained nothing on fresh seeds.

**Test.** `real::a_delay_in_every_second_step_hides_no_rank_that_is_always_slow` in `crates/blame`, where the real traces are at hand. 63 made-up jobs of the same shape did not show it.

**Cost.** Seed 40587 is missed again.
