# The cut of a coupled job keeps receives without their sends

**Found by** the judge, on seeds 130000000..130004999. Seed 130003201 is killed during a coupling. `stalls` lists a loss in its receives that "the trace cannot tell", where they waited for a slow node.

**Cause.** The quicker model's last step is not complete, and is cut off with its sends. The other model's step with the receives is kept. The health report warns of the unmatched messages.

The trace was cut at one step number, since both models then ended at about the same time. Only a recording was cut by time instead if that left calls without partners.

**Fixed.** A table is now treated as a recording is (`graph/src/killed.rs`): each model ends with a step of its own, and a rank goes on to the sends that it owes.

**Tests.** `killed::a_table_that_ends_in_a_coupling_keeps_the_send_of_each_receive` in `crates/graph`, and `judged::a_job_that_is_killed_in_a_coupling_...` in `crates/blame`.
