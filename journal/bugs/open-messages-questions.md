# Very many open receives took a question past `--memory`

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** With 300,000 receives open before one wait, `waits` took a server of `--memory 256MiB` to 317 MiB.

**Cause.** A question's memory was reckoned by its windows' events, and not by the values that they carry on, as [that of runs](open-requests-outside-memory.md) had been.

**Fix.** Those count too. The question goes to a server with the room, or is refused with the figures.

**Test.** `capacity::and_towards_a_questions` in `crates/cli`.

**Cost.** That trace's questions need `--memory 262MiB`.
