# Three running servers waited, because one had been forgotten (closed)

**Found** by a developer (a model) while reproducing three reports on vacant seats, by a tester of the operator's tools (a model) that had not written the code. Those reports were lost, so this may not be one of them.

**How it showed,** on real processes. One server of three was down and forgotten, and another lost its disk. The first came back, and all answered 503. In simulation, a restart of the remaining voter cured it.

**Cause.** A voter [goes on for a lost one](wipe-beside-down-voter.md) only if a third server answers. Once it had joined, it looked for that one only in its catalogue and its `--join`.

**Fix.** It also asks the last peer without a vote that has called it.

**Test.** `seats::a_forgotten_server_...` in `crates/control`.

**Cost.** One more greeting in each round, while one of two voters does not answer.
