# Naming the node whose links changed

`diff` named the node in only a third of [the judge's](diff.md#the-judge) pairs with changed links. It knew each rank's time in calls, and its partners.
A rank whose calls did not change proves nothing, since its messages may have had slack. Collectives always went to `transfers`.

It now asks both runs for their *routes* around the middle step: for each region, class of transfer and set of nodes, the shortest time from a transfer's start to the end of a call that needed it.
Slack only lengthens that time. So what a node's fastest transfer gained bounds what its links can have added. In most pairs that were looked at, it was the planted latency to the microsecond.

| Proof that a node is at fault | Seeds | Named | Named falsely |
|---|---|---:|---|
| Other ranks' calls stayed as they were | Fresh, 400 from 9100000 | 17 of 52 | Not counted |
| Its fastest transfer takes twice the fastest of its class | Tuning | 124 of 163 | About 20 of 213 slower networks. Slack alone makes a node's transfers look slow |
| Its fastest gained much of the calls' change, and the class's fastest did not | Tuning, 1,000 from 7000000 | 87 of 114 | No slower network, but a slow rank whose messages were noticed late between polls |
| The same, and its larger messages gained too | Fresh, 400 from 9100000 | 35 of 52 | 3 of the 348 other pairs. In the two that were looked at, that node's links were slow in both runs, and another change uncovered or hid them |
| The same, and its fastest also gained on its own fastest in the other run (chosen) | Of those 400, the pairs with slow links in either run, so no longer fresh | 35 of 52 | None. Those three were among them |

Of 1,400 more fresh pairs, four named a node falsely. Each is now a test in `links`:

| Seed | Flaw | Change |
|---|---|---|
| 9200241 | A broadcast's fastest arrival cleared all its members. A slight change in one run also claimed calls that were far longer in the other | An arrival clears its two ends. Such calls are left out |
| 9200167, 9300311 | Links were slow in both runs, and one class of transfer differed by chance | The growth must be a quarter of what makes the node stand out, and larger messages must have changed too |
| 9300591 | A node computed longer, so it took its messages late and its neighbours overslept | Every class of such a node's transfers must have gained |

Calls that another change uncovers are still listed as `transfers`, with their measured times. The judge counts that against the share on the right causes.

Among the tuning seeds, most misses had a single slow link or subcommunicator, where nothing tells which of its nodes is at fault. Other changes cost too little to be listed.

Routes are not in the summary, since every recording would pay for reading them. So links are not named once the slower run's events have expired.
