# The centre on 300 machines

**The question.** Reads now go through relays, jobs have small crews, and `watch` diagnoses excerpts in memory. Local loads are too light to fill a leader, and one machine has a tenth of the cores that 120 million events a second need.
Does the leader stay idle, how soon are faults named, and what does the hour's main job take beside them?

**The run.** Commit `37841c40`, one try of 300 s with no faults. [The manual](../docs/performance.md) has the waits. The hour of `ocean` was stored, and nine what-ifs ran on it from 70 to 150 s in.

| Over 73 s in which all jobs ran | Now | 0.6.0 |
|---|---|---|
| The leader's machine | 31% busy; 54% in its busiest 10 s | Full |
| The leader sent | 68 kB a second | 12 MB |
| The median machine; the busiest | 61%; 90% | 52 to 63% for the median |
| Slow ranks named | 95% within 66 s | 1% within 60 s |

So the leader's bytes are gone. The targets are missed all the same:

- **The widest jobs are late.** A job of 65,536 ranks had its slow rank named after 188 s, and its hang after 99. Three of the clients had loads of 39 to 137 on four cores, so the waits include their lag.
- **Jobs that end together swamp the builds.** The benchmark's jobs all end within about a minute. The logs have "a server is late, so others slice its groups too" 7,179 times, so servers still repeat each other's work when all are late.
- **The main job takes 3 to 11 times its time on a quiet cluster,** where twice is the aim. Why was not measured. Its tasks share each core with uploads and looks, and wait for the slowest holder.
- A server sends 6.5 MB a second, or 16 bytes for each event that the cluster takes. At 25 ns a byte that is a sixth of its core. The most frequent calls are `store.claim` and `store.write.small`, 13,000 a second each.
- One worker stopped answering for a while. The largest server peaked at 3,068 MiB, and none was killed.

[The order on a core](order-on-a-core.md) and [the cost of uploads](cost-of-uploads.md) follow these up.

## With tallies, and an order on each core

At commit `7fb0b72d`, 99% of slow ranks were named within 29 s and of hangs within 19, which meets both aims. [The manual](../docs/performance.md) has the waits.
The leader's machine was 30.6% busy and sent 61 kB a second, and the median one 48%. Twelve what-ifs ran in those 73 s. The median server sent 3.5 MB a second, where it had sent 6.5.

Beside the jobs, three kinds of what-if took 1.4 to 1.7 times their quiet medians, and a slower network 2.4 times. While the jobs ended and were built, one try took 3.6 times.
One job of 65,536 ranks had a look with no answer yet, and the busiest client was 94% busy. Faults, twice the load and 2,048 hosts were tried only on [44](cost-of-uploads.md) and [60](watching-by-tallies.md) machines.

## Faults, twice the load, and the widest job's end

**The question.** These held on 44 and 60 machines, which have no relays and a sixth of the load. Do they hold on 300?

## With faults

At `c611380e`, on 300 machines, 2,048 hosts were sealed in 2.1 s, and twice the load brought no election and lost no chunk. With the leader and five others killed and one paused, **only 153 of 200 slow ranks were named within 60 s.**
The wide jobs' answers stood still for a minute and more. Many had stopped before the faults, from about when another server was marked down for some seconds, beside the last builds of an earlier try.
Those servers' logs say nothing of looks, so both causes were found by reading.

- **A stand-in read ranks whose chunks it lacked.** It is a holder from the moment of the verdict, and a lot made it the reader of a third of its groups. Repair waits 5 s for each machine that is down.
  Meanwhile the reader fetched chunk after chunk, with a list and a fetch for each, and kept one of its server's two places from other jobs. A job of over 12,000 ranks lies on every copyset, so any fault hit it.
  Readers are now the holders that have been there throughout, then those that came back, and stand-ins last.
- **A background build ended looks.** A look takes only spare memory, and gave it up to any work that waited. It now keeps it from background work. A look still cannot take memory that a build holds, which may keep out the widest.
  Looks that overlapped could then keep a build waiting for ever, and with it a `why` on its job, as a second reader (a model) showed in a test of the ledger. After 10 s of such a wait, looks now go one at a time.

| Option | Verdict |
|---|---|
| A stand-in fetches a group's chunks together | Not built. It needs a new kind of listing, and still moves chunks that two others have |
| Repair at once for open traces | Not built. The wait is what keeps a short cut from copying everything |
| Choose readers by how long they have held the group | Chosen. It follows from the members alone |

26 local one-thread servers had three jobs with 6,000 ranks, and five were killed 2 s apart. Each figure is one of two seeds, on a machine with a load of over 100 on 32 cores.

| | Before | Readers by attendance |
|---|---|---|
| Fetches a second; lists | 399 and 196; 803 and 473 | 6 and 6; 53 and 50 |
| The oldest answer | 30 and 23 s | 28 and 24 s |
| The latest slow rank | 18 and 23 s | 21 and 19 s |

So the fetches are gone, but **the waits did not change there**: loopback is quick, the shares were small, and looks took 4 to 10 s of that machine. Only separate machines can say whether this was the cause.
The change to memory has a test and no timing.

**On 300 machines,** `5b562c70` then named every slow rank within 24 s, and every hang within 18, through the same faults. That counts 191 jobs: one client's nine were not collected before its machine was given back. All 200 traces were built.
This cluster had not had the 400 jobs before, so the try does not show which of the two differences cured it.

| `ocean`, with its `why` | `5b562c70`, before the jobs | Beside them, before the faults | `7fb0b72d`, before the jobs | Beside them | As they end |
|---|---|---|---|---|---|
| Random jitter on node 417 | 0.51, 0.42, 0.38 | 1.12, 0.80, 0.54 | 0.80, 0.74, 0.78 | 1.18, 1.36, 1.05 | 2.23, 1.61, 1.69 |
| Everywhere | 0.90, 0.85, 0.94 | 1.40, 1.19, 1.28 | 1.20, 1.72, 1.66 | 2.06, 2.24, 2.26 | 2.52, 6.01, 2.38 |
| Slower halos | 0.75, 0.76, 0.70 | 1.15, 1.44, 1.59 | 1.23, 1.11, 1.32 | 1.82, 2.10, 2.04 | 2.03, 1.77, 1.86 |
| More latency | 1.17, 1.52, 1.20 | 2.16, 2.38, 2.79 | 1.48, 1.34, 1.66 | 2.72, 3.56, 3.83 | |

The try of `7fb0b72d` had seed 21 and 22 clients, that with faults seed 41 and 26, and that with twice the load seed 34 and 40.

## The leader

At twice the load it answered 341 reads a second and made 569 calls, and an idle machine there is 10% busy. By the code, 250 of the calls are probes, and up to 200 confirm reads.
Each watcher made up to two prompt reads a second, which kept the relays asking at up to 25 a second each, beside 10 for uploads. A watcher's call now makes one read, of the uploads' kind. That was not timed on real machines, and neither was the leader profiled.

## Expiry

`benches/expiry.py --traces 12` freed 47 MB a second on each of three local servers, or 11 times what a centre writes, for 1.2 CPU s a GB. That is one try, on a machine with a load of 100 on 32 cores.

## Left

**`why` after many jobs' ends** is unchanged. The 200 jobs have 16 billion events, which at about 450 ns are 24 s of all cores, and they end within 30 s. So 5 s for all needs building ahead, at a seventh of the cores.
In the try with faults, a build took 5 to 30 s once it was admitted, in four stages of 0.4 to 12 s, and some were admitted 20 s and more after the last job's end. Stages that read started a quarter to a half more tasks than they had, as backups.
The widest jobs wait for two slots. Untried: smallest first among background builds, later backups in a crowd, and more such slots. One machine cannot rank those, since they all turn on whole cores being shared.

**Reviews.** Holding a slow leader's entries back for 0.1 s makes commits 4 to 15% slower where all voters' links are slow, with round trips of 120 to 300 ms, and starved none.
A refusal that could not be passed on during an upgrade had got a version, but no cluster. A client of another cluster would have taken that version. It now has both.
