# Two overlaps of one call get a false cause

**Found by** a tester (a model) that had not written the code. A second `--overlap` of the same calls was refused because it "selects no" calls.

**Cause.** A call goes to the first flag that selects it, and only that one was marked as used.

**Fix.** The edit also notes the later flags that select it, and the refusal says that an earlier one has taken their calls. A narrow flag before a wide one works as before. It costs nothing.

**Test.** `exchanges::a_second_overlap_of_the_same_calls_is_refused_as_that` in `crates/cli`.
