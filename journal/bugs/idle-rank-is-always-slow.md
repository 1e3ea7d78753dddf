# In a trace of two steps, the rank with the least work was called always slow

**Found by** a model that checked an answer about TraceR's stencil against its rows, after a tester's lead. It showed once that trace's two steps were [found rightly](found-steps.md).

**How it showed.** Rank 0 "computes 13.02 us a step longer than its peers". By the rows it computes 128 us in the first step, for its middle peer's 503, and 3.4 us in the second, for 2.5.

**Cause.** With so few steps, ranks are compared by their middle piece of work in one region. Here that region has three unlike pieces, and rank 0's middle one is 9 us of its own after the last step.

**Fix.** A rank with under eight such pieces is not slow if it computes under half as long as its middle peer in all.

**Test.** `shapes::a_rank_with_far_less_work_is_not_slow_for_the_middle_one_of_its_few_pieces`, in `crates/blame`.

**Cost.** Such a rank is not named even if its few pieces really are slow. A rank with more work than that can still be misjudged by few unlike pieces.
