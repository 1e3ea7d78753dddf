# Diagnosing a whole run

These rules have since been replaced: see [account.md](account.md).

## The problem

`stalls` and `why` answer for one step. An owner wants one list for the run, with what each fix would
gain, in about the time of a few runs. A recurring stall was a thousand entries, a rank that turned slow
had no first step, and nothing had a price for the whole run.

## The design

1. **One sweep over programs.** A program already has each rank's work by region and step, so the sweep
   decodes no detail and simulates nothing. It goes by shard and by epoch of up to 1,024 steps, which
   bounds its memory. Peers are the middle rank of a sample of shards.
2. **The yardstick of [what-is-usual.md](what-is-usual.md):** the peers' work in this step times the rank's
   usual share. A slow stretch is the highest sum of clamped votes, so no stall makes one.
3. **A finding is a scenario.** Its gain is whatever that scenario gives back, so the two cannot disagree.
   Only the segments that it touches are simulated.

## Options

These were decided by argument, and only the chosen one was built.

| For | Chosen | Not chosen |
|---|---|---|
| Finding faults | The sweep, with `why` for the long steps that it leaves unexplained | `why` on every long step: 0.7 s a step at 65,536 ranks, and blind to what is slow in all |
| Mending a stall | `--trim`, one clause for any number of steps | `--shorten` needs a clause an event, of 256. Scaling the step's region spreads the cut over all its visits: a stall of 3 ms in one of ten visits of 1 ms would gain 0.9 ms |
| Pricing | In the asking server | Published runs would use the cluster and differences, but every import would leave several runs behind |
| `--balance` | A table of ranks by steps, read before the run | Factors from the tile alone would depend on where windows divide a step |

## What the scores showed

| After | Seeds | Stalls and slow ranks: priced, mispriced, missed | Clean jobs with a fault |
|---|---|---|---|
| The first rules | 0..299, tuned on | 273, 17, 1 | 0 of 50 |
| Pauses between polls, start-up of slow ranks, roles | 10002..10601, then fresh | 548, 26, 1 | 2 of 100 |
| Work that peers lack is imbalance; whole nodes | 20004..20603, fresh | 558, 22, 3 | 0 of 100 |

One of the second row's two was a farm's master, and no later change was aimed at that.

Wrong guesses:

- **That compute after a poll is a pause.** The block after the last poll is the step's main work, and
  whole regions were left out as idle. A pause needs a poll on both sides.
- **That a rank that is slow for a stretch is sick.** `hotspot` moves its heavy work every eight steps, and
  was reported as slow ranks. Three or more alike stays that cover the run are imbalance.
- **That the ranks over the threshold are the slow node.** On `ocean`, ranks differ by design. Two nodes made 8%
  slower had 53 of 64 ranks found, and the rest held the step up: with a writer beside them, 886 ms of
  a true 1,063 ms. Taking a mostly slow node whole gives 1,055 ms.
- **That `--slow-comm by=-100%` is the network's share.** On MITgcm it was 73% over the whole trace. In the
  steps alone it is 19 ms, so it is priced there.

## Still open

- A slower network is mended by one factor for all calls of a step, which mostly gains too little.
- A slow rank is taken to its peers' pace, not to its own earlier one, and its mend scales its stalls too.
- Coupled models that share one step group are each other's peers.
- Farms need a replay that deals tasks anew.
- Each scenario has a pass of its own, and none simulates only what differs. `--balance` gives every rank
  factors of its own, so its work is scaled a lane at a time.
