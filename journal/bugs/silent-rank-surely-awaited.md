# A silent rank was said to be awaited, in place of another

**Found by** the seeded test of planted hangs, once a model that had not written it added outages of the cluster.

**How it showed.** With seed 448, two ranks were not yet heard from again. A chain said for certain that a rank waited for one of them to enter a collective, which was false.

**Cause.** A need with one candidate counted as known, also if some members of its communicator were in no report.

**Fix.** It is then only possible.

**Test.** `planted::no_moving_job_is_stuck_and_no_hang_names_a_wrong_rank` in `crates/agent` plays each seed again with an outage, after which the agents come back one by one.

**Cost.** None was measured.
