# The command of 0.5.0 could not read a new cause

**Found by** a tester of the operator's tools (a model) that had not written the code. On upgraded servers its `why` failed with "unknown variant `unmodelled_calls`".

**Cause.** It reads causes and states strictly, and the manual said to upgrade clients last.

**Settled as a break.** `unmodelled_calls`, `thread_io` and `silent` each replace a wrong answer, so the old words cannot be sent in their place. The manual and the changelog now have users take the new command first.

**That order, checked** by a developer (a model), who ran 43 command lines of both releases against two servers of 0.5.0 and read every field added since. `overslept_ns` and `is_local` have no defaults, but pass only between servers of one release. Three faults were left, and a tester of the operator's tools (a model) showed each on real servers:

| Showed as | Cause | Fix |
|---|---|---|
| `cluster recover` with no addresses failed with "unknown field" | It asks to wait for silent servers, which 0.5.0 cannot | The refusal says to give the addresses |
| A `watch` that ran through the upgrade said that its trace was deleted | 0.5.0 gives no id, which was taken for the id 0 | A missing id is not compared |
| In the pages of `ui`, no stall opened | A missing `why_step` was not taken for null | It is |

**Tests.** `last_release::` in `crates/cli` runs 30 command lines against recorded replies of 0.5.0, and fails on a call that the release has not been seen to take. The browser test is in `states.mjs`.

**Cost.** That order of steps.
