# Two kinds of ordinary file were refused

**Found by** testers of the connectors (models) that had not written the code, with made-up files after Extrae's source.

**Showed as** a whole Paraver trace that was "cut off", and as `--partial` refusing a table that ends within its last cell.

**Cause.** A Paraver trace was judged by the start of its last record alone. A table's last row counted as cut only if it had too few cells.

**Fix.** A Paraver trace is also whole if every rank has left `MPI_Finalize`, or has states up to the end. Any unended last row that cannot be read counts as cut off.

**Tests.** `extrae::a_trace_whose_ranks_have_all_finalized_is_whole` and `table::partial_takes_a_table_that_is_cut_anywhere_in_its_last_cell`.

**Cost.** One comparison for each state.
