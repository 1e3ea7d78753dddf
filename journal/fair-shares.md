# Sharing a cluster fairly

## The problem

200 first questions held a quick one for 15 s, and 64 imports held a small run for 76 s. Users took turns only for the cluster's job slots, and a turn there comes when a whole build has ended.
On a server, nine queues went in the order of arrival: for memory, builds' memory, readers, the compute pool, runs' turns, and four for questions. Uploads had two more.

## Options

| Option | Verdict |
|---|---|
| Users take turns in every queue | Not enough, by reasoning. A crowd of 200 users is then 200 turns, and a user's own imports hold up their own question |
| Shortest work first | Not built. The snapshots of 200 watched jobs would starve any large run |
| Weighted fair queueing | Not built. It needs each piece's cost, and only whole requests have an estimate |
| Any order, without interrupting | Not enough. A quick run is some tens of small pieces in a row, and each would wait for one window of a build |
| Equal shares by user and by size, and whoever has less starts at once, beyond the capacity | Chosen |

Starting beyond the capacity stands in for interrupting: the system's scheduler shares the core, and the others shrink as their pieces end. Memory cannot stretch, so there a size that holds some leaves a sixteenth free, and smaller work passes only if it leaves room for what it passes.
A size is a power of four of the request's estimated time. It needs no clock, so the catalogue applies the same rule.

Whose work something is travels with the task and in every call between servers. Passing it as a parameter would have touched every function of builds, runs and questions, for something that changes no result.

A piece that starts beside others gets a thread pool of its own. In one rayon pool, a thread that waits for a part of a short piece takes up a long one.

## Wrong guesses

- That queues were all of it. Beside 64 imports, a server of one core had ten threads ready to run, so a quick request got a tenth. Long work beyond the first pool, and long questions beside others, now run at a lower priority. A lone request's is unchanged.
- That the builds' own limit kept memory free for others. By the code, a build reserved its memory first and then waited for that limit, so waiting builds could hold all of the room.

## Figures

From `benches/crowd.py`. Each is the slowest request of its run.

| Request | Where | Took | Goal |
|---|---|---|---|
| Quick question, in a crowd | a quiet machine | 0.76 s | 1 s |
| Quick run, in a crowd | a quiet machine | 0.84 s | 1 s |
| Quick import, beside 64 imports | a quiet machine | 5.0 s | 1 s: missed |
| Quick question, run and import, beside 200 snapshots | a busy machine, development build | 1.07, 1.35 and 4.5 s | |
| 20 engineers without pause | 300 machines | 8.7 s | 10 s |

A lone request was not compared with 0.4.0 on a quiet machine for this change.

## The quick import

A trace of slow calls showed two causes. Each group of 16 ranks took about ten calls to seal, and after a fixed time a second and a third server repeated a busy one's work: over 85,000 checks for 16,384 groups.
Now up to 64 groups with the same holders are one batch. Batches wait their turn at the holder and can be cancelled, and a second steward is asked early only if the first answers no pings.

That sealing was all of it was a wrong guess. A server also hashed and copied all the batches that it had admitted at once, on however few cores.
One try each, on a quiet machine, with five servers of one core on one disk, and all with seals in batches:

| MiB that a thread saves at once | The slowest quick import | All 64 are sealed after |
|---|---|---|
| 192, as before | 3.15 s | 4.5 s |
| 16 | 1.77 | 4.7 |
| 16, and only 48 admitted | 1.40 | 4.9 |
| 8 | 1.19 | 5.7 |
| 8, and only 32 admitted | 0.87 | 5.8 |
| 4: one batch | 0.85 | 8.5 |

One batch was chosen. It halves the rate of uploads on that disk, which adds 4 s to imports that take 41. Admitting less is quicker, but then four slow clients would hold all of a server's room.
`benches/crowd.py questions imports` then gave 0.94 s for the slowest of 83 quick imports, 0.67 s for a run and 0.30 s for a question.
