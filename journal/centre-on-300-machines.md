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
