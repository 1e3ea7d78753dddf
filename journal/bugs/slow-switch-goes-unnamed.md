# A slow switch was not named behind one `MPI_Waitall`

**Found by** a tester (a model) that had not written the code. Ranks wait once for four neighbours on a grid, and messages through one switch take 300 us longer, which costs 29%. `diff` finds the slower halo and names no switch. `diagnose` finds no fault. With two neighbours on a ring, the switch is named.

**Cause.** `blame/src/flights/bounds.rs` books a wait's lower bound to the message that set out last, though it is only true of some message of that wait. Sound paths then look slow, and no switch explains the nine tenths that `trace/src/topology/suspects.rs` asks for.

**Fix.** If no part lies on the slow paths themselves, each receiving host's slow paths are taken together with its others whose flights were about as old. A part must then lie on one path of nine in ten such hosts, and quick paths must avoid it as before.
The flights' bounds and their formats are unchanged. Keeping each wait's whole set of paths would be sharper, but would grow the bounds with the ways in which waits combine them, so it was not built.

A leaf and its uplink often fit equally then, and the finding names both.

A switch above the leaves is never named this way. It lies on some path of nearly every host, so at first it was blamed for two slow leaves, as a later tester (a model) found. A slow spine behind such waits can therefore go unnamed.

**Cost.** One more search over the paths, and only where some are slow and one part does not explain them.

**Test.** `topology::suspects::tests::a_switch_is_named_behind_a_wait_for_several_messages` and `the_top_is_not_named_for_waits_that_two_leaves_explain` in `crates/trace`.
