# advise: choosing the changes to replay

A what-if answers only the question that its user thinks of. The space is large (four edits, any region, any count), and a change of edges costs up to
three edited graphs: the likeliest, and both ends of its range. So `advise` must choose few.

## Decisions

- **Tries are ordinary runs, with their ranges.** Figures first and ranges only for winners would cost 1 + 3 graphs for each winner. On MITgcm 6 of 7 tries pay, so that loses.
- **The search lives in a task on one server, and is stored nowhere.** A call with `wait_ms` follows it. A search inside the call, as `tolerance` has, could show no progress:
  a call that times out drops the survey that its submit was waiting for.
- **Calls are chosen from a stretch of windows in detail.** The stored totals have waits by region, but neither the kinds of calls nor the compute that follows each.
  An exchange belongs to the innermost region that holds all its calls.
- **Load comes from `diagnose`,** which already tells steady excess from noise. Its mends of slow ranks remove compute, so they become balances.

## What was wrong at first

| Seen on | Fault | Cure |
|---|---|---|
| MITgcm | "Merge the 13 exchanges in forward_step_" gained 7.8 ms, as `region=` took in the 242 of cg2d_ too | `only=` with the paths of the calls, where a region holds other places |
| MITgcm with a 300 ms stall | The stall raised the bar for a try, and 4 changes were tried where the sound run had 9 | Both bars go by the median step |
| A hybrid Jacobi solver | A balance gained 5.1 s by evening out scatter, where sharing the steady excess gains 0.9 ms | The range reaches down to the steady figure |
| MITgcm | A repeat on a home took 7.1 s of CPU, since a submit edits the graph before it finds the published run | Published runs are looked up by identity first: 0.4 s |

## Speed

These are from a debug build (`opt-level = 1`) on 32 shared cores. A release build and a cluster of real machines are not measured.

| Trace | Tries | Wall | CPU | Load |
|---|---|---|---|---|
| MITgcm, 12 ranks, three new homes | 7 | 2.0, 2.1 and 2.1 s | 6.7 s | 56 |
| The same again | 7 found | 0.27 s | 0.4 s | 56 |
| `generate ocean`, 4,096 ranks, 29 million events | 2 | 2.0 s | 17 s | 68 |
| `generate solver`, 256 ranks, 20 steps | 5 | 29 s | 55 s | about 200 |

On MITgcm 89% of the samples lay in editing windows. One lock made all edits take turns, which bounds the wall time by their CPU time, over 5 s.
So windows of up to 2^18 events are now edited side by side. At a load of over 200 that raised the system time from 2 s to 7 s, and gained nothing that could be seen.
The solver was not profiled. Its steps differ in length, so its windows probably share no edits.

In an optimised build with [packed tracks](changed-graphs.md#on-300-machines), MITgcm took 1.3, 1.6 and 2.1 s on new homes at a load of 97, against 1.8, 1.9 and 2.2 before. At a load of 165 it took 2.1 to 2.7 s.
Its user time stayed at 1.6 to 2.0 s, which the seven tries share among the cores. An idle machine was not measured.
On 112 steps of `ocean` with 65,536 ranks, four one-thread servers took 6.5 s for its one try, an overlap. **Predicted** for the hour on 300 machines: 8 to 10 s, or about 30 if `diagnose` has not been asked before.
