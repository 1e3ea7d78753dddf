# The web pages had false figures, dead ends and stale notices

**Found by** a tester (a model) that had not written the code, in a browser on 0.7.0. The last row was found by a browser test that failed once under load.

| What showed | Cause | Fix |
|---|---|---|
| A `--place` run had the recording's count of nodes | It came from the trace | Pages and reports take the run's own |
| "Mean step 0%" beside a gain in another step group | It is the first group's | The line names that group |
| "45 unusual" and "2 of them unusual" | One counts steps with stalls, and the other long steps | The note says "long". The same count would cost each `why` a search of every group |
| Why mixed two groups' step numbers | Each rank has its own group's | The page names the other group, and keeps its steps off the map. A report heads the column "Its step" |
| A click on a wait outside the steps explained another | The column's step stood in | It says so, and leads to the whole run's waits |
| A typo in Topology or Ranks marked sound fields | The page guessed from the words, and marked all at a loss | A refusal ends with its setting, as in `(in rank)`. A new field of the error would have changed the messages between releases |
| An empty "Another network" ran | Nothing asked for a value | It is refused at the submit. Stored runs still open |
| Adding a change dropped typed seeds | The suggested noise gave way | Typing seeds keeps it |
| Order began as "cyclic" | The kind's example filled it | A new placement is empty |
| `MPI_Allreduce` was "no collective" | Only the table's word was read | Either spelling is |
| Any click dropped "Save a report" | The view's calls end with it | That one outlasts it |
| "1,024" was "a bug of the page" | A plain exception | It is read, and other text is refused plainly |
| Profile was offered for changed runs | The tab went by the trace | It goes by the scenario too |
| A job that hung in its first step was told to take a snapshot | One note for all | It offers one only after a step |
| A running job was missing from the first page | That has the 200 newest | It also has older open ones, by `GET /v1/traces?state=uploading` |
| A wait whose origin was off the map had no mark | Only origins had one | The chain's first point on the map has one |
| Nodes' headline named another host than `--exclude` | The most harm need not be the host's fault | It then names the one to avoid too |
| Raw backticks | Only notes were set as code | Headlines, findings and notices are too |
| A deleted job stayed "running" | The old state stayed beside the notice | It is "unknown" while refreshes fail |
| The queue named servers by ids that no table had | | The table has them |
| A view that had just been left took the address back | The browser tells of a new address a moment late | An address is rewritten only while it is the one shown |

**Left.** "Notices outlast their cause" came with no steps. A card that failed keeps its notice until "Try again", also once the server is back.

**Cost.** One more call for a placement's views, for Why in a job of several groups, and for the first page of over 200 traces.

**Tests.** `truths.mjs` and the last six of `form.mjs`, in Chromium, and `the_answer_names_the_host_to_avoid_if_another_did_more_harm`. The note on snapshots and the servers' ids have none.
Two older tests relied on typed seeds being dropped. One now keeps its draft by a sweep, and the other removes the noise by its button.
