# Naming a slow switch

**Problem.** `diagnose` said that messages between two ranks were slower, and `diff` named a node or the whole network. An administrator needs the switch or the cable.

**Design.** Both already have [bounds on flights](flights.md) by pair of nodes. `Topology::slow_part` takes those with a usual time for each: the other run's in a `diff`, and in `diagnose` the least of any message that was as large.
The suspects are the switches above the ends of one slow path, and the links down from them. One is named if it lies on nine in ten of the slow pairs, and no more than a tenth of the pairs through it are proven quick.
Suspects that the job's messages cannot tell apart are all given in the text. With no quick pair at all, the network as a whole is slow, and nothing is named.

- It runs after the findings are made and priced, so it changes no finding's kind or gain.
- A path that hides its messages behind work is neither slow nor quick, and counts for nothing.
- A part that was always slow on most of a job's paths gives no finding, since the job has no usual time without it. It gets a note if its messages take four times as long as others, and 20 us more. `nodes` does not count notes.

**Open.** Collectives are not used, so a job with no point-to-point messages names nothing. [Two faulty parts](bugs/switch-faults-not-named.md) at once name at most one. No real switch was tested.
