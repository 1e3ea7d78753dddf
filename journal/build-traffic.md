# What the hour's build sends

**Problem.** On 300 one-core machines, matching the hour of `ocean` took 33 s. Four local servers with TLS, each with the same share
(65,536 ranks, 28 windows), need 6.4 CPU seconds each for it. What they lack is the tunnel, which uses the server's own core, and the proxies.

| For each server, calculated | MB each way |
|---|---|
| Its slices, to their proxies | 330 |
| Others' slices, passed on as a proxy | 300 |
| Second copies of its tiles | 370 |

## Options

| Option | Measured | Verdict |
|---|---|---|
| Slices go straight to their builders, if each pair of servers has those of 100,000 events | 76 local servers, 4,096 ranks, 1,000 steps, one run each: the median one sent 26 MB while matching against 35, and took 0.40 CPU s against 0.54. Teams have only three members there | Chosen |
| Second copies wait for the first run | Not yet measured | A switch, off |

A builder makes as many calls either way, since it was also a proxy for others. Only the connections are more. They are opened during slicing,
and 16 calls are open at a time, so that none lasts long enough to need pings. With 1,000 servers the hour still takes proxies.

**The question for 300 machines.** What does a byte cost there, and so what does each option gain? Loopback cannot tell.

## Starting a stretch

A server has only 29 windows of the hour, and matching one in full costs as much as ten from a template.

- A warm-up now *skims* a window that ends at a cut or at rest. It reads each rank's last call, or checks that all halves pair up.
- A task that is taken over keeps its server's templates.

## The retries of `split`

A sleeping rank lists its last receives, from which a warm-up knows what is still undelivered. After a stall in step 0 it had none to list.
A rank that has posted so little that it lists everything now expects the first messages of every other channel.
