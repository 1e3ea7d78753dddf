# `diff` called a faster run slower, and a slower one faster

**Found by** a tester of reports (a model) that had not written the code.

| Runs | Truth | `diff` said |
|---|---|---|
| A coupled job that gave four of the atmosphere's ranks to the ocean | 20% faster | 220% more |
| An unmarked program with output in every 3rd step instead of every 12th | 37% slower | 66% less, and `--max-slowdown` passed |
| The same program for 48 steps and for 240, with one long step | The same | Slower, and `--max-slowdown` failed |

## Cause

It compared mean steps that stood for different work. A summary had only the steps of the model with most ranks. Steps that were found counted as alike
unless the runs made within 10% as many calls. And what happens once was divided by each run's own number of steps.

## Fix

- `like_steps.rs` pairs the runs' models by their regions, and takes one model's steps in both. If the models' steps changed by different factors, it takes one that made as many in both, or refuses.
- Found steps of different numbers are alike only if a step holds as many pieces of work. If the whole runs do, those are compared.
  Otherwise the traces are twins: 32 steps of 3 iterations against 4 of 12 are also 96 steps against 48 with other output. `diff` then refuses, and names `restep`. Steps that a user chose are taken at their word.
- `once.rs` gives a long step that both runs have at the same place the same weight in both. A first version left it out, and so [hid slower output](diff-hides-slower-output.md).

Each group's steps follow the summary's first layout, where 0.5.0 does not look, so both releases read each other's summaries. One without them is treated as found steps are, if it shows a second model.

The tests are in `cli/tests/cli/like_work.rs`. The tester's scripts showed the three rows on 0.5.0.

## Cost

Not measured. A summary holds a number for each rank and each group's steps besides, and a comparison makes a few more passes over both.
An unmarked program that changed both its number of steps and its iterations in a step now needs `restep` before `diff`.
