# A tool's own rank held the end of every prediction

**Found by** a tester of the fixes (a model) that had not written the code. It was in no release.

Halving all compute gained 0 ms, because the first fix of [tool-replaces-world](tool-replaces-world.md) recorded that rank at the job's end. It
is now recorded at the start. The tests are `record::tools` in `crates/cli`.
