# Work that waits for data holds nothing

## The problem

With three of nine machines off, eight what-ifs on a trace whose data was away kept all eight small slots, and nobody
else's run or import started. After `cluster forget`, a run on lost chunks never ended. Twice, a new import hung even with no run waiting.

All three had one cause. The store knew that data was away or lost, and the first conversion turned that into a string.
Above it, each level took the failure for the worker's fault:

| Level | Did |
|---|---|
| A read in the store | Retried for 20 s, on a reader's thread |
| Slicing a group again | Asked five stand-ins |
| Making tiles again | Asked five servers, and then five more with leave to overdraw |
| A run's pass | Gave the task to another server, for ever |

A server has two readers' places for each thread. The background copying of lost tiles filled them with 20 s reads, which by reading is why
an import hung with no run in sight. And a verdict was final only if all failures were, so one call to a forgotten server made a loss look transient.

## Options

| Option | Verdict |
|---|---|
| Take the slot of a job that makes no progress, and let it go on waiting | Not built. It would keep its threads and memory, which is what stopped the import, and "no progress" needs a time limit that is wrong for some job |
| Have the leader check a trace's copies before it starts | Not built. A run that differs in few ranks may need none of what is away |
| New values of `ErrorKind` | Not built. Programs that test for `unavailable` would break |
| Mark the error, retry it nowhere, and park the job | Chosen |

The mark is a `Refusal` with its own resource, as for memory, so no stored layout changes. Data counts as away only if every server that is up has answered.
Otherwise a cut between two servers would park a job that another server could do. It counts as lost on the word of two servers, since one may not know of a new member.

A parked job is not admitted and keeps a leader, under a new attempt number. That supersedes the fence, so the workers drop their models. The leader
waits for a change of members, or up to 15 s, and ends the attempt, which queues the job again. So the catalogue needed no new field or command.

## Wrong guesses

- Parked runs first showed as `queued`. They flapped between two states with each try, and they have begun and may have saved work. They stay `running`, and their progress names the server.
- Every fetch of tiles first gave up on holders that had just gone down. Two fault tests demand that a fetch outlasts their return, rightly: for a question, a wait of some seconds is better than a 503. Only jobs yield.
- Parked runs first took places in the queue again, so that a full queue showed 202 of 200. The whole-cluster simulation found that on seed 144. A job that has begun
  now takes no place, and a user with 200 such jobs is told so.

## Measured

Nine servers on one machine, three of them dead, and eight runs waiting: another user's run was published in under 0.1 s and an import ended in 0.1 s. Before, neither had ended after 60 s.

## Left

A question whose tiles' holders have just gone down keeps its place among its server's questions for their grace period, which is 5 s for each machine that went down.
