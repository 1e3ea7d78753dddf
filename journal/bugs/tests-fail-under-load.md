# Checks of recorded jobs that failed under load

**Found by** testers (models) that ran two comparisons of a predicted delay with the real program's, on a busy machine: one of large rooted
collectives, and one of members with no data. Each failed once.

**Repeated** on 0.5.0, once each, with the whole check on one core beside three busy loops. Both failed.

**Cause.** The measured cost is the difference of two runs' wall times, each the best of two, and load changes those by more than the 110 and 75 ms allowed.
For the rooted collectives, all eight predictions lay between 274 and 310 ms, and the measurements between -30 and 597 ms. For the empty members, two runs
with no delay differed by up to 76 ms, and the failure was 239 ms for 324. Every prediction was right about who waits. Where the delayed rank comes early,
predictions were 231 to 257 ms and measurements 248 to 324 ms, which is too few runs to rule a small bias out.

**Fix.** None in the product. Such a comparison needs idle cores.

**Another failure** showed meanwhile, in `record::lines::a_long_block_is_placed_by_samples_as_far_as_the_host_allows_and_a_write_has_its_bytes`.
Its write also takes page faults, and `why` then may split the one call into two causes, and say "no single origin". On two busy cores that
happened in 1 of 8 runs of 0.5.0, and 2 of 8 with the new recorder. A rank's only write was no entry of the loss table, which is [fixed](no-fault-beside-a-loss.md).

**`runs::the_default_plan_of_a_large_job_uses_several_groups_and_goes_on_without_a_paused_member`** failed in CI with 4 servers for 8, and in 6 of 9 tries by hand. Since [noise restarts less often](restarts-lose-noise.md), its jitter has one segment.
The logs show that a round trip under about 250 us then gives one group, and a longer one a relay. The test now demands several groups of a slower network, which has segments, and pauses a server under both what-ifs.

**Nine tests asserted who won a race.** `relay::a_relay_goes_on_without_servers_that_are_paused_or_killed` failed once with too few batons. A published run counts only accepted work. A group that is held up for 60 ms can lose its task to a backup,
and only 3 to 12 of 17 sweeps counted a baton in 32 tries, since tasks outrun them. Both are right behaviour.
The leader now logs each such race. The tests keep their demands and workloads: a run that misses them fails the test unless its own log has a race, and then another must meet them with the same result (`cli/tests/cli/plans.rs`).

**Two unrelated tests were killed by SIGKILL,** each once, while recorded jobs ran beside them. `strace` shows that MPICH's launcher looks up the group of a rank that has gone, to kill it.
The suite then used up to 5,300 of 32,768 process ids a second. That this hit the two is inferred. The tests of recording now run after all others.

**Three tests of recording failed once each** at a load of about 190. One demanded that `srun` print nothing, though it tells of a busy node. One never saw its Slurm node come up, probably since a connection had taken its port,
so those ports now lie below the system's own. The third showed [a real bug](gap-loses-clock-offset.md). It also called a step lost when all its calls were there.
Its ranks once ended at different steps, as [a late stall made them](late-stall-splits-one-model.md). The test allows no step for that.

**`a_saved_slab_that_began_from_a_wrong_baton_is_never_published`** found no baton to falsify at a load of 200. A run has one only if a sweep is ahead of its task. The test now checks up to 50 runs, and falsifies the first baton.

**Tests lost the ports that they had picked.** The S3 server's eight came from the system's own range, where any connection could take one before the server listened: 6 of 321 starts under load failed so.
MPICH's launcher once aborted with "cannot find proxy", probably since it had been given the port of another test's closed address, and took that test's call for its own. That cause is inferred.
`support::free_port` now claims ports below that range, each for one test at a time.

In 3 of 132 runs under load, `record` [gave up on a healthy spool](busy-host-loses-recording.md).
