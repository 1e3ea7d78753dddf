# A loss is put in the wrong steps (closed)

**Found by** testers of the answers (models) that had not written the code.

| Showed | Cause | Fix |
|---|---|---|
| `stalls` pointed to a step that `why` called healthy | Another group's stall was listed under the step in which it ended | It is listed under the step that has most of it, and points to its own group and step |
| `stalls --steps 30..40` listed step 22 | A rank without steps has one phase, which meets every range | The stall's own time decides |
| A mid-run chain came "from start-up" | Every event without a step was worded so | It is "outside the steps" |
| Output in every 24th step was "100 ms a step, throughout" | A level was given all steps | It has those in which its region runs |

**Tests.** `denials::` in `crates/blame`. The judge follows each pointer, and checks "throughout".

**Cost.** Not measured. With `--steps`, `stalls` simulates the window of each stall that lies outside the group's steps.
