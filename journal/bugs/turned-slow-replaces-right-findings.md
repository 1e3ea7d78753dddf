# Ranks that "turned slow" replaced right findings

**Found by** a tester (a model) that had not written the code. With 3% of scatter, stalls in steps 3, 5, 8, 9, 10 and 12 became a slow spell "in steps 8..12", for 659 ms of 1,136.
A node that was three times as slow in steps 7..12 of 12 was slow "in steps 7..10", for 52 ms of 123. 0.6.0 had both right.

**Cause.** The search for [ranks that turn slow](../ranks-that-turn-slow.md) runs from 2.5% of scatter, and knows one shape: a level stretch that leaves eight sound steps.
Its result replaced the table's suspects unless one of them looked like it. Nothing asked which of the two fitted the cells.

**Fix.** [Readings are chosen by what they explain](../choosing-between-readings.md). The rules `have` and `give_way_to` are gone.

**Failed attempts and cost** are on that page.

**Test.** `courses::faults_of_any_shape_are_dated_and_priced_once` in `crates/blame/tests`.
