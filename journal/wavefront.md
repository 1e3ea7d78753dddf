# Sweeping one segment on several cores

**Problem.** With no cut, one core sweeps the whole run: 12 to 20 s for the hour of `split-uncut`, against a target of 10 with everything else.
[The kernel](relay.md#columns) is within a factor of three of the memory's speed, so only more cores help.

Two designs were built on the same unpacked slabs. Both must end with the clocks of a plain sweep, and did.

- **A group with a fringe** ([patch](paths/relay-groups.patch)). Each member sweeps, lane by lane, what the end of its own shards depends on.
  It was run a member at a time on one core, and never between servers.
- **A wavefront.** One core sweeps the slab in the order in which its start arrives, and hands on each shard as it ends. The next slab's core follows
  a *lag* behind. It repeats nothing, and reads only its own windows.

All traces have about 65,536 ranks in 128 shards and 2% of jitter. A window of `split` is ten exchanges, so a delay moves five rows of the grid's 256 in it. Shares of operations
are exact; times are from a busy machine, whose speed wandered by a factor of two.

## Strips against blocks, and group sizes

The busiest member's share of a plain sweep's operations, and how many times the group reads and unpacks each tile, for `split`:

| Members | 3 windows: strips | Blocks | 10 windows: strips | Blocks |
|---|---|---|---|---|
| 2 | 0.53; 1.1 | 0.53; 1.1 | 0.60; 1.3 | 0.60; 1.3 |
| 4 | 0.31; 1.4 | 0.33; 1.7 | 0.45; 1.8 | 0.46; 2.2 |
| 8 | 0.18; 1.9 | 0.19; 2.3 | 0.32; 2.9 | 0.31; 3.1 |
| 16 | 0.12; 2.9 | 0.13; 3.4 | 0.26; 4.9 | 0.23; 5.0 |
| 32 | 0.08; 4.3 | 0.08; 4.1 | 0.21; 8.7 | 0.18; 7.3 |

We had expected blocks to win from eight members on. But a bundle is 16 ranks of one row of the grid, so a block's sides cost whole bundles. Its operations are
also scattered: the median of eight members took 6.8 ms for ten windows in blocks and 4.3 in strips, where the plain sweep took 13.5.

## Other shapes

Ten windows of ten exchanges, on grids that wrap from east to west and fold in the north:

| Grid | Wavefront's lag | Eight strips with a fringe | Eight blocks |
|---|---|---|---|
| `split` | 0.34 | 0.32; 2.9 | 0.31; 3.1 |
| Folded | 0.32 | 0.32; 2.9 | 0.43; 3.4 |
| A fifth is land | 0.48 | 0.34; 3.0 | 0.33; 3.0 |
| Nodes numbered at random | 0.34 | 0.32; 2.9 | 0.41; 4.1 |
| Ranks numbered at random | None; 0.57 for five windows | 0.41; 2.9 | 0.38; 2.8 |

The last row is the wavefront's weakness. A shard's ranks are bundled by number, so there a bundle lies all over its shard, and a delay seems to cross a shard in each exchange.
Bundling by position in the build would mend that. `coupled` has an allreduce of most ranks in every step, and neither design gains on it.

## The hour, by round trip

This is a model from the measured parts. A plain sweep takes 14 s, at 0.35 ns an event. A wavefront's takes 1.2 times as long an operation, and so does a member's. Each slab costs half a round trip and
1 ms more; a whole baton 4 ms more. Fetching a tile costs 8 ns a byte, which is what a server reached on 300 machines, or 1.4 s for a server's share of the hour.

| Design | Sweeps | With trips of 0.1 ms | Of 2 ms | Fetching, for each server |
|---|---|---|---|---|
| Plain, 300 slabs | 14 | 15.5 | 15.8 | None |
| Wavefront, 10 windows a slab | 5.7 | 7.0 | **8.1** | None |
| The same, 5 windows | 3.7 | 6.2 | 8.5 | None |
| 4 strips, 10 windows | 7.6 | 8.8 | 10.0 | 2.5 s |
| 8 strips, 10 windows | 5.4 | 6.6 | 7.8 | 4.0 s |
| 8 strips, 3 windows | 3.0 | 7.2 | 11.0 | 2.7 s |
| 16 strips, 10 windows | 4.4 | 5.6 | 6.8 | 6.9 s |

A group's fetching is off the relay's path only once it has begun, and takes the same one core as the sweeps. So no group is ahead by as much as it costs, at either round trip. It also puts
all its members on the path of every slab. **The wavefront was kept.** Groups would win for ranks that are numbered at random, with hundreds of servers and a fast network.

**A fringe in the engine** reads the same tiles as these groups, but has no kernel for single lanes, and the engine took 3.3 to 4.1 ns an event. For one segment, 32 members with 3 windows would each run 4.3/32 of 130 s, which is
17 s before 4,000 trips. For the 51 segments of `split`, six members would run about 1.6 times their share, after fetching 0.8 s of it, where the relay about doubles the engine's time and fetches nothing. That too is a model;
[an earlier bare kernel](rounds.md#a-fringe-of-rows) was measured.

## What the wavefront needed

| Step | Lag for ten windows | Nanoseconds an event |
|---|---|---|
| Phases for single operations. With whole stages a delay crosses a shard in each exchange, so we did not try those | 0.41 | 0.53 |
| Without asking for the memory of the spans ahead | | 1.55 times as long |
| Asking only there, and not in the loops | | 0.47 |
| Phases beyond the last strip | 0.34 | |

We first took the 0.41, where geometry said 0.31, for a grid that wraps from north to south, until a folded one gave the same. All that depended on the last strip was one large phase.

Windows share one array for their values, which stays in the cache. A post then also waits for the last reader of its place. That costs nothing where windows are alike; where it
lengthens the lag, each has its own. Finding the phases adds 0.5 ns an event to unpacking, so the planner asks for strips only where the run waits for its sweeps.

**Placement.** A server's share of the hour is 40 windows, which a delay nearly crosses: 23 had a lag of 0.79 before the last step above. So long crews hold their whole windows in four rounds. That
makes four times the batons between servers, which a job that cannot overlap would only pay for, so one with frequent wide collectives keeps one round.
