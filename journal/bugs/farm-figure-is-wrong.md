# A task farm's figure was usually wrong

**Found by** the judge. In task farms, 146 of 149 figures for a delay or slow ranks were over 10% off, and 108 of 212 for a slower network. The ranges held.

**Cause.** A replay keeps which worker did which task, and the real farm deals them anew. A trace does not say whether its hub deals to whoever is free or in a fixed order, so both jobs give the same rows.

**Fix.** `run` prints only the range for such a job, as it does for [a node's lower latency](repaired-link-gains-nothing.md). The JSON keeps all its fields, with the note.
Where nothing bounds the gain there is no range, and the figure is printed with that note. The web pages still show the figure beside the range.

**Cost.** A hub that does deal in a fixed order has a right figure, which now takes `--json`.

**Test.** `combined::a_task_farms_prediction_is_told_as_a_range` in `crates/cli`.
