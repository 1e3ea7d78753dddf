# Ranges missed the truth in jobs that poll, and in task farms

**Found by** the project's own judge, whose scores had left such jobs out.

**It showed** as narrow ranges that excluded the truth. On fresh seeds, 10 of 49 predictions for jobs with long pauses were over 10% off, and up to 89%.

**Cause.** A replay keeps how long each polling loop overslept, and who did which task. The ends of a range varied only edges and costs.

**Fix.** The build adds up the pauses that successful polls followed, and notes whether they grow, and whether one rank may deal out tasks. A run's range [widens](../../crates/sim/README.md#what-a-range-covers) by those, and by the room of estimated clocks.
A trace does not show where a back-off would stop, nor whether a master deals by turn or by demand. So these ranges are wide, and the single figures are as they were. The judge scores each kind of job on its own line.

**Scores.** The margins were chosen on seeds from 81000000 to 81005999. On 83000000..83001999, 98.8% or more held in polling jobs and farms, but only 733 of 753 networks under estimated clocks, whose errors had entered the fit. Such traces then got two more rivals.
[Accuracy](../../docs/accuracy.md#predictions) has the score after that, on other seeds.

**Not built.** Tiles in which every loop wakes at once, or as late as it can, would give tighter ends. They would no longer give back the recording.

**Test.** `leeway::ranges_hold_in_jobs_that_pause_between_polls_deal_out_tasks_or_have_estimated_clocks`, in `crates/sim`.

**Cost.** One more pass over each batch of calls that has polls. No replay was added. It was not timed.
