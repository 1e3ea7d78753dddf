# Whole steps of real traces were warned of as cut off

**Found by** a tester of the fixes (a model) that had not written the code. It was in no release.

The first fix of [quiet-cut](quiet-cut.md) warned of any last step with fewer calls than the others. It now leaves a margin. The test is
`the_shortest_of_some_unlike_steps_…` in `crates/graph`.
