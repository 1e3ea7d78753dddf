# `why` or `stalls` can miss a loss, or blame a clean rank's scatter (open)

The judge scores about 1 fresh program in 600 as a wrong rank or a false "healthy". The checker accepted every claim in the last 3,000, and these seeds have tests in `judged.rs` that
argue that nothing false is said. A second reader (a model) found that those tests do not show it.

| Seeds | Shows | Needs |
|---|---|---|
| 42002741, 50001773 | A loss after the last found step is in no answer of `why` | That `why` of the last step names it |
| 41004565 | A lone rank's stall has the cause `more_work`, though the text gives both readings | A kind that is true of both, with twins |
| 50000111, 50000877 | `stalls` leaves out a slight slowdown, and lists a clean rank's scatter | Tests against the judge's truth, and not the product's own replay |
| 41006422, 41006933 | A rank that is 6% slower lies within the stated scatter; 7 of 17 drifting ranks are named | Stricter tests |

**Expected failure.** `known_issues::why_misses_slight_or_late`, in `crates/blame`.
