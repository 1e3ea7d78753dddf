# One frozen disk held every slot of the cluster

**Found by** a tester of faults (a model) that had not written the code.

**How it showed.** With one disk of five frozen, 34 of 40 runs did not end in 45 s, and questions waited 25 to 100 s for that holder.

**Cause.** Tasks block in the cache's reads and writes, and end only when pings fail. The process still answered those.

**Fix.** The cache's calls are watched. If one is blocked, and none of its kind has ended for 1 s (2.5 s for writes), the server answers no
pings or probes, so everything that goes around a paused server goes around it. A thread that only waits for a core does not count, and a
disk that was lately slow gets up to 16 s. Deadlines on tasks were not taken: no length is right for all.

**Left.** The simulation has no such fault, since its disks never block a thread. A disk of which only syncs hang is not noticed in this
way.

**Test.** `runs_go_around_a_server_whose_disk_hangs_and_it_returns_with_its_disk` in `crates/cli`.

**Cost.** Such a server counts as down, so its data is copied elsewhere. On a busy machine all 40 runs were published, and no import took
over 1.7 s.
