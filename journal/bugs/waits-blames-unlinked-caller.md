# `waits` charges a delay to a rank that only waited for a lock

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 answers the same.

**Shows** where ranks take `MPI_Win_lock` in turn before an allreduce. In a recording, rank 2 held the lock 300 ms too long, and
`waits` said that rank 0 caused 346 ms and rank 2 caused 37 ms. `why` and `diagnose` named rank 2. The health report warns that
the calls are not modelled, but `waits` does not.

**Cause.** The trace does not say whom such a call waited for, so all its time is its own rank's in the delay costs. `why` links it to
the stall by their times, and `waits` follows only edges.

**Fix.** The replay behind `waits` logs each call that is not modelled as a wait for nobody. The delay costs pass it on like any other wait,
and what began there is `unlinked_ns`, and no rank's. In the tester's job, rank 3 is no longer charged the 600 ms that it passed on, nor its 3 ms in
every step's queue for the lock.

**Not chosen.**

| Option | Why not |
|---|---|
| Charge the rank that stalled at that time, as `why` does | It is a guess from times, and does nothing for a lock that is contended in every step |
| Take each rank's unlinked time in a step off its delay | A step's sum also excuses waits that came before the call, and without steps it excuses all |
| Replay in detail | About 16 times the work |

**Cost.** Tiles that have such calls go through the engine's slower path for each piece of work, in that replay alone. It was not timed.

**Test.** `unlinked::waiting_that_began_in_a_call_without_partners_is_charged_to_no_rank`.
