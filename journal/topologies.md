# Topologies

Release 0.7.0 put a trace's topology beside it, by a second commit, and expanded its lists for each question.
Testers found that backups, late calls, quotas and `record` each missed it, and that a small file killed servers.

## Where it is kept

| Option | Why, or why not |
|---|---|
| A field of the trace | Every check would see it. But traces are packed in snapshots and backups of every release, so each needs another frozen layout, and the text must still be shared |
| A blob in the store | It would lift the limit on size. But the trace could not be made in one commit, and each reader would wait for data |
| **The same table, filled by a wrapper of the command that makes the trace** | One commit, with that command's rules for late calls and tokens. No stored layout changes |

While a server of 0.7.0 is a member, a new server tries the wrapper on its own copy of the catalogue, and then commits the two old commands. So it refuses the same calls, except in a race.

A trace with no topology may still get its first. Otherwise nothing could mend the runs of a restored backup of 0.7.0, whose ids belong to that trace. No run can rest on a missing topology, and the keys of answers have its hash.
At first its copies took it over. A trial restore showed that one with a file of its own could then not be mended, so they now stay without.
An import that joins a sealed trace holds its topology back until its chunks have been compared, since it may be another job's. A plain `POST /v1/uploads` gives it at once.

Labels and the step length, which is a label, are fixed by the seal, and their command was already under the rules for late calls. A host map is part of its scenario's text, and so of its run's identity. Neither needed a change.

## Which paths go through a switch

Branches were an equivalence, which is wrong once a node lies on two leaves. A matrix of all pairs of leaves costs 2,048 squared times 1,057 ancestors on a large fat tree.
Instead, switches with the same children and hosts count once, which leaves each leaf of a fat tree three ancestors. A pair's path turns at the first that they share.
A switch is on it if it is above one host, and its own way to the other turns at that level.
