# Where a run's fixed time goes

**Problem.** On the hour, 999 machines were no faster than 300. From the code we had guessed a floor of 0.3 s: Raft commits, a model
made on every server, and a serial join.

## What it is made of

We logged every call and phase of single runs on local one-thread servers, with a round trip of 2.4 ms (`RIPPLECAST_TEST_DELAY_US=1000`). The traces were
`ocean` with 65,536 ranks and 42 steps on 3 servers, and with 8,500 steps on 12 and 72. The machine had a load of 50 to 110 on 32 cores, so these are rough.

| Part | ms | Of what |
|---|---|---|
| The command, before and after its calls | 10 | |
| A read and the submit's commit | 8 to 10 | Two round trips, one sync, the model once |
| The job's leader hears of it | 0 to 8 | |
| The model, twice on the leader, then on a head and on a member | 1 to 2 each | Linear in ranks and in windows, and not in their product |
| To the heads and members, and back | 5 to 8 | Two round trips |
| The join of 8,500 steps | 16 in 9,164 windows; 7 in 276 | Map inserts |
| The manifest | 5 to 7 | A round trip and a sync, and on 72 servers new connections |
| The commit | 5 to 7 | |

So the guess was wrong: the floor is about 70 ms, and the model hardly counts. We take the rest to be the wait for the slowest server, which only many machines can confirm.

The join now walks the stretches' tallies where they lie. The merge that it no longer does took 5.9 to 7.8 ms by itself for 8,500 windows, as medians of three rounds.
That was too little to show in whole commands here.

## The tail

`crates/schedule/examples/crowd.rs` runs the real scheduler on [modelled servers](crowds.md), one in twenty of them three times slower. With 1,008 servers the last
team's fast ones ended after 170 ms of work and then idled for 150. Some windows had two slow holders, and both had spent their time on windows that fast ones could have taken.

Now each event makes a plan. It reckons each server's speed, and evens out the ends of each part's two holders, six times over. A server takes from the part that is most plainly its own.

| Model: ms for a dense run, with 70 fixed. Median, worst | 288 servers | 1,008 |
|---|---|---|
| Before | 644, 707 | 351, 393 |
| Backups at once | 644, 707 | 352, 393 |
| Tasks of one window where they had two | 662, 727 | 325, 361 |
| Both | 643, 727 | 312, 360 |
| **The plan** | 589, 625 | 355, 390 |
| **The plan, and tasks of one window** | 582, 605 | 281, 321 |
| Those, with 20 sweeps | 581, 605 | 281, 321 |
| Those, and a backup whenever the plan says that it would end sooner | 581, 611 | 281, 310 |
| Those, in teams of 144; with 40 sweeps | 582, 633; 569, 621 | 281, 321 |
| All work spread evenly, with free tasks | 473 | 191 |

A server gets 11.7 tasks where it had 13.1. With 20 users the model's rates stayed within 2%. Early backups were left out: they gain little, and builds share the scheduler and
would pay in memory. Smaller tasks for a difference gained 5 of 146 ms, or 23 with early backups, and were left out too. Teams of 144 show that sharing work between teams would gain 2% at most.

On real servers the smaller tasks cost no CPU time that we could measure: 550 to 693 ms before and 549 to 637 after for jitter on 200 million events, as medians of three alternating
rounds, with equal digests. The machine was too busy to compare wall times. **The gains in the table are the model's alone.**

## Tiles ahead

A task asked for one window's tiles ahead, so with small windows elsewhere it paid half a round trip for each. It now asks for up to 32, within 4 million events.
With 64 ranks, 8,500 steps, 12 servers and `--partitions 1`, reading went from 288, 299 and 581 ms to 22, 24 and 33, and the command from 481, 508 and 1,051 to 213, 214 and 249.
Runs that find their tiles at home are unchanged.

## A small trace

MITgcm has 12 ranks and 461,460 events, which take 3 ms to simulate. In ms, the best and the median:

| | `run` with jitter | Its `why` |
|---|---|---|
| A home, before these changes | 68, 80 | 97, 135 |
| 3 servers, the command line | 32, 39 | 36, 48 |
| 3 servers, HTTP | 25, 33 | 30, 37 |

On a home, even `traces` takes 45 ms. Starting the server takes nine syncs and some 45 threads, and its profile is flat. We left it.
