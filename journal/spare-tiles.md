# Spare copies of what runs read

**Problem.** Cutting off 30 of 300 machines held a run until the cut healed. `outage` repeats that: 19.7 of 20 s lost, in two seeds of two.
Each server's tiles have their second copies on three others, so there are 900 pairs, and a tenth includes about nine.

The chances are computed, for a random tenth of 300.

| Option | Some tile is out of reach | Disk | |
|---|---|---|---|
| Disjoint pairs | 77% | The same | Not built. A slow server could share its work with only one other |
| Three whole copies on disjoint trios | 9% | +50% | Not built. Work evens out only within a trio, and the build sends half as much again |
| Spares on trios of their own, stored in the placement | 9% | +33% | Written, and dropped for the next |
| Spares on the rest of the first holder's copyset | 6% | +40% | Chosen |

Copysets exist already, lie across racks and have their connections open, so the placement did not change. Spares hold programs and
inputs, which are 32 of 80 MB on `ocean`. Questions and the few runs that read detail still wait.

They are copied after the first run and not in the build, whose time the user waits for. While jobs run, a server copies one window a second.
The same pass fetches tiles that a holder missed in the build or lost with its power, and it runs 20 s after a start, so a restart no longer
forgets an earlier loss. With spares, the same two seeds lost 0.8 and 1.8 s.

A wrong guess: a new trace's first pass also stood in for holders that were down just then. The test of holders that soon return caught it.

## Spares were not enough

Those seeds ran jitter, which took a second and used few servers. With a run of 0.1 s on every server, again and again, five of six seeds failed.

| Seeds | Cause | Lost, s | Now |
|---|---|---|---|
| 0, 4, and probably 1 | A run's results went to a copyset with two members away. A leader that misses 30 machines delays its verdicts, so the layout did not change | 5.9, 18.2; 12.3 | 1.1, 0.9; 2.4 |
| 2 | Three of the five voters were away | 20 | The same |
| 5 | Both holders and both spares of a row were away | 20 | The same |

A blob now goes to the stand-ins too once two of its holders are silent to pings. Quicker verdicts would also have done, but on a cluster that is merely
overloaded they would mark up to a quarter of it down. Uploads still wait for the verdicts.
