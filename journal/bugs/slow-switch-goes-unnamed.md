# A slow switch is not named behind one `MPI_Waitall` (open)

**Found by** a tester (a model) that had not written the code. Ranks wait once for four neighbours on a grid, and messages through one switch take 300 us longer, which costs 29%. `diff` finds the slower halo and names no switch. `diagnose` finds no fault. With two neighbours on a ring, the switch is named.

**Cause.** `blame/src/flights/bounds.rs` books a wait's lower bound to the message that set out last, though it is only true of some message of that wait. Sound paths then look slow, and no switch explains the nine tenths that `trace/src/topology/suspects.rs` asks for.

**No fix has been tried yet.** The likeliest keeps such a bound with the whole set of a wait's paths, and looks for a switch that every long wait has and no short one.

**Expected failure.** `slow-switch-goes-unnamed` in `tests/known_issues`.
