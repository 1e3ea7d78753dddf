# The gate passed slow runs, and failed like ones

**Found by** testers (models) that had not written the code. **All six cases are fixed.**

| Seen | Cause | Fix |
|---|---|---|
| `--baseline` said `ok` of a run whose further steps took twice as long. Against one recording that is refused | The samples had only the common steps | Both forms take the mean steps under every reading from one function, and refuse if only some close the gate |
| An interval of +15% to +122% "leaves open whether it is over 3%" | The verdict has two conditions, and the words had one | The words give the one that failed |
| A labelled trace that was deleted meanwhile failed the gate (one-refusal-ends-the-answer) | Any error ended the whole | It is left out. If it was the typical one, the baseline is measured again |
| The new trace was deleted and imported again meanwhile, and got the old one's `ok` | Its name was looked up twice | A name is looked up once, into a `Chosen` |
| A like job was 930% slower than a baseline whose steps `restep` had put right | Each job's first trace stood for it | The one whose steps have most nearly as many calls does |
| Barriers that cost 12% passed against a summary of 0.6.0 | It has no waiting, so no finding bore the change out | That is refused |

**Cost.** A baseline reads the summary of each `restep` copy too.

**Tests.** `gate::` in `crates/cli`, `baseline::tests` and `older::a_summary_that_cannot_show_waiting_keeps_no_gate_open` in `crates/diff`. The name that is given again has only the tester's script, since it needs a race.
