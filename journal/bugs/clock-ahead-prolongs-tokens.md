# One of two clocks made a token last a year (closed)

**Found by** a tester (a model) of [the fix for wrong clocks](clocks-expire-traces.md), which had not written it. No release had this bug.

**How it showed.** Of two voters, one was a year ahead. A token of 3 s worked for a year, also once that clock was set.

**Cause.** A lifetime counted from the later of two clocks, which is safe for data and not for tokens. The earlier one would let a clock that is behind end them at once.

**Fix.** Nothing tells which of two is right. So a token with `--expires` is refused while the two middle clocks differ by more than 1 s and a hundredth of its lifetime.

**Test.** `scenarios::clocks::a_tokens_end_is_true_or_refused` in `crates/control`.

**Cost.** That refusal, until the clock is set. From three voters on, one wrong clock does not cause it.
