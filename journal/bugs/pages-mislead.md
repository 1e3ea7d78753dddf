# The web pages have false figures, dead ends and stale notices (open)

**Found by** a tester (a model) that had not written the code. The list is from a browser on 0.7.0, and has not been checked since.

**False figures**

- Every view and report of a `--place` run has the recording's count of nodes.
- Advice says "Mean step 0%" beside a gain of 37% in another step group. Why mixes two groups' step numbers.
- One group has both "45 unusual" and "2 of them unusual" steps.
- A click on a wait outside the steps explains another.

**What if**

- A typo in Topology or Ranks marks sound fields, and not the wrong one.
- An empty "Another network" runs, as does `--network ''`.
- Adding a change drops typed seeds. A placement's Order starts as "cyclic".
- `MPI_Allreduce`, as the advice spells it, is "no collective".

**Dead ends**

- Any click drops "Save a report".
- Layout calls "1,024" a bug of the page.
- Profile is offered for changed runs, and refused.
- A job that deadlocks in its first step is told to take a snapshot, which is always refused.
- A running job can be missing from the first page of Traces.

**Stale or unclear**

- A wait whose origin is off the map is not marked.
- The headline of Nodes names another host than its `--exclude`.
- Headlines and notices show raw backticks.
- Notices outlast their cause, and a deleted job stays "running".
- The queue names servers by ids that no table has.

**Causes.** They are many, and none has been traced.

**No fix has been tried yet.** The false figures come first. The likeliest fix for them takes each figure from the run and the step group that the view shows.

**No expected failure** has been written.
