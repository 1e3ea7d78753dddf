# Sizes of 0 stayed unknown after an upgrade, with no word

**Found by** the project's own records, and shown by a tester of the operator's tools (a model) that had not written the code.

**It showed** as 110 ms predicted where a new import of the same table predicts 60.

**Cause.** Releases before 0.3.0 stored an empty cell and a 0 as the same bytes. Nothing can tell them apart now.

**Fix.** A trace that is built again with such collectives gets the warning `unknown_sizes`, which says to import it again under another name. That import predicts rightly.
The old trace's prediction is as it was.

**Test.** `upgrade::a_trace_whose_sizes_of_nothing_were_stored_as_unknown_says_so`, in `crates/cli`.

**Cost.** An upgraded table that never had sizes gets the warning too.
