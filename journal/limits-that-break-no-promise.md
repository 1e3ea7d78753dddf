# Limits that break no promise

These were left as they are, and are not among the known issues. They were judged by reading the promises, and not measured again.

| Limit | Why no promise breaks |
|---|---|
| `--take-over` after a majority is lost, and `cluster forget` of a needed server, give up what only those held | The promise is for the loss of one machine. The operator asks for this loss, and the manual says what goes |
| Virtual machines on one host count as separate machines | No process can see the shared host. The promises define a machine by its host or `--machine` name, which is the way to say so |
| An embedded home does not survive the loss of its disk | It has one disk, and the promise of copies is made for clusters only |
| When both copies of some tiles are lost, the rebuild reads the whole trace: 14 s on a small cluster, and minutes at full size | Lost tiles are promised to cost only time. The aim of 2 s is for one fault, and this takes two |
| A build whose leader is lost does some or all of its work again | A fault may delay a job, and the graph is the same. The aim of 2 s is for runs and questions |
| The first answer for a full hour of `split` with a stall took 413 s | Answers are promised in minutes |
| Voters whose round trips or syncs take over 1 s lose their leaders | The manual states that bound, and nothing confirmed is lost beyond it |
| When 30 machines or more are lost at once, nothing is done for 30 s, and copies wait 150 s or more | The manual states both waits, which keep a passing cut from starting a storm of copies |
| At a million calls a second a rank, `record` slows a job by about a quarter | 15% was an aim of the design. The manual gives the measured cost, and promises no other |
| Every user reads every trace, tokens do not expire, and a port that the server's user forwards passes on that user's rights | `docs/access.md` says so. Private traces and expiry would be features |

The limits of the same kind that do fall short of a promise or a check are open bugs: [a cut of a tenth](bugs/tenth-cut-off-stops-runs.md),
[the cost of one fault](bugs/one-fault-costs-seconds.md) and [growth](bugs/large-clusters-grow-roughly.md).
