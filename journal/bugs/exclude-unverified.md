# `exclude` named a host of which one rank had only stalled (fixed)

**Found by** the judge's checker, in seed 50001627 of `RIPPLECAST_DIAGNOSED`: one of 3,000. Both ranks of node 2 stall in step 73, and
rank 5 alone is slow in the next 140 steps. The answer was "node 2 computed 58% longer than its peers, in steps 73..213", and excluded the host.
The checker was right.

**Cause.** A node is one suspect if its ranks lose in the same steps. That was tested on the stall, but the suspect then took every
loss of about that size on the node, whenever it came. `exclude` then counted rank 4 as slower on the evidence of one step.

**Fix.** Such a suspect takes only the losses that lie mostly in the shared steps. And a rank counts towards `exclude` only if it
is slower in over half of the finding's steps. Either alone keeps this host off the list.

**Tests,** in `crates/blame`: `losses::a_rank_that_stalls_as_its_neighbour_turns_slow_is_not_slow_and_their_host_stays` and
`losses::the_checker_accepts_the_hosts_and_flags_of_overlapping_findings`.
