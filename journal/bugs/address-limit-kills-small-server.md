# A limit on addresses killed a small server

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** an abort in 7 of 7 tries with `--memory 1GiB` under `ulimit -v` of 2,200 to 2,400 MiB. 0.5.0 lasted in 4 of 4.

**Cause.** A small server [takes middling blocks from glibc](small-servers-pass-memory.md), which reserves 64 MiB of addresses for each thread.

**Fix.** Its threads share two such arenas.

**Test.** `allocator::a_small_servers_threads_share_the_systems_arenas`, in `crates/cli`.

**Cost.** Those threads may wait for each other as they allocate. That was not timed.
