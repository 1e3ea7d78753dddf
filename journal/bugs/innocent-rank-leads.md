# An answer leads with a rank that has no fault

**Found by** the judge, on seeds 52000000..52004999.

| Seed | Showed | Cause | Outcome |
|---|---|---|---|
| 52002792 | `stalls` lists a farm's worker for a slow send | In a farm any long call was listed, with no cost and nothing to compare it with | Fixed: without steps, a call must lose half a usual step |
| 52001254 | It lists a step of usual length | One cell of 1,400 passed four deviations by chance | Fixed: a step that is not long needs five, unless its rank has three such delays. Without that exception, seed 61000387 lost its real stalls |
| 52000743 | A clean job's rhythm has an origin | Such a cell gave back 4% of the step's excess | Fixed: under five deviations, an origin must give back an eighth |
| 52003213 | `why` leads with small delays of another rank | They were weighed against the origin's gain, which the answer itself doubted | Fixed: a doubted origin goes by its excess |
| 52001733 | A finding of slower calls on one rank | Its calls really take longer than its peers', until the drift's longer work hides the transfers | Fixed: a few ranks' loss in calls is ordinary if only longer work ever ends it. The slowdown's range allows for what it hides |
| 52003086 | A clean job that polls has a finding of slower calls | Late polls kept each other going, and filled a stretch of steps | Fixed: a few ranks' late polls must begin sharply or keep to the same ranks. The time stays in `unexplained_ns` |
| 61000182 | In a drift of all ranks, one without peers has stalls. 0.5.0 was right | Its slowdown stood out eight steps before the others' | Fixed: it is its own only if the others' compute rose by under half as much, whether or not that stands out |
| 110001109 | A farm's worker has "many small delays" | Its tasks were compared with those that it had in the usual step | No longer wrong, and undecided: the culprit is named second. Its stalls are within the tasks' own spread |

The last two came from later seeds. Asking only that late polls keep to the same ranks lost the real network of 45000521.

Two models that mark the same steps and never meet can be one step group, whose step ends with the slower one. `why` said that the time went to waiting for that one's work. It now says only that it went to that work
(`denials::a_model_is_not_said_to_wait_...`).

**The rest is fixed too.** In a coupled job, that work could still come first, since it is most of the step's path.

| Seed | Showed | Fix |
|---|---|---|
| 120000111 | It hid a slightly slower network | The two models [have steps of their own](../components.md) |
| 122000429, killed | It came before the culprit | Another role's work never precedes an origin in the sentence |
| 130002626, killed | `stalls` listed one cell of a model of two ranks, since polling made the replay doubtful | A cell that only just passes the scatter is not listed on that ground |

The test is `judged::another_models_ordinary_work_does_not_lead`. None of 721 fresh coupled programs named a wrong rank.

**Tests.** `judged::no_innocent_rank_leads`, and the seeds of `judged::costly_faults_...` and `judged::seeds_that_are_undecided_...`.

**Cost.** Not measured. A slower network of a few links, in a job that already oversleeps, may pass for that. A real delay of four to five deviations that leaves its step at the usual length is no longer in `stalls`.
