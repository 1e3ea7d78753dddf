# Clusters of hundreds of servers fail the project's own check of growth (open)

**Found by** the project's own records: [the full hour](full-hour.md), and [a thousand servers](a-thousand-servers.md).

**Shows as** four elections and calls unanswered for 10 s while 699 real machines joined 300. And from about 300 servers on, a
build of a trace with no cuts gives the busiest server 107 to 192 peers, where the check allows 99. No result changes.

**Cause.** That of the elections was not looked for. The peers come from a window's tiles, which go to up to 64 servers.

**Tried.** At most 24 servers for the tiles between two cuts. In the simulated cluster of 333, the busiest server then had 93 peers for 105, but the build took 12.9 s for 5.6.
All tiles of a trace with no cuts would also have to fit on those servers' disks, however large the cluster. That is worse than the peers, so it was not kept. Nothing was tried for the elections.

**Expected failure.** `tests/known_issues/cluster/large-clusters-grow-roughly.py` shows the peers: 113 in a simulated cluster of 333. It took two minutes
on a busy machine. The elections have no expected failure: that script also checks for them, but the simulation has none. They showed only on many real machines.
