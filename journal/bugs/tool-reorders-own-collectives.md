# A tool's own communicator was taken for the world

**Found by** a tester of the fixes (a model) that had not written the code. It was in no release.

A profiling tool ran barriers on a communicator with the same ranks in another order, and 20 of 24 messages were unmatched. The first fix of
[tool-replaces-world](tool-replaces-world.md) went by rank and size alone. That entry has the present rule, and the tests are `record::tools` in
`crates/cli`.
