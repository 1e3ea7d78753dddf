# Three ways in which a table got other calls or steps

**Found by** a tester of the connectors (a model) that had not written the code.

| Showed as | Cause | Fix |
|---|---|---|
| Calls on `MPI_COMM_SELF` joined all ranks, and times moved | The name's hash was the same for all ranks | Each rank has its own |
| `restep --step-region` made one step of 12 visits | A stored trace has no entries into regions, and the build ignored its marks | If nothing else parts the visits, the marks do. If the marks give more visits than the breaks, the report gives both counts |
| An import without `--step-count` kept an earlier choice | Only a choice that was given was compared | It is refused |

A refusal in the build was rejected for the second: `restep` has no flag for either reading, and a single step serves no question.

**Tests.** `table::each_rank_has_its_own_comm_self` and `two_readings::twelve_visits_in_a_row_...`.

**Cost.** One more comparison for each event under `--step-region`, and for each part of a table's row.
