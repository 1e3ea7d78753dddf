# A topology of 270 bytes killed every server

**Found by** a tester (a model) that had not written the code.

**How it showed.** One line with 2 million long names took each server past 1 GiB, and the client went on to the next. With the file of a machine of 65,536 hosts, `diagnose` of a job on 1,024 took 74 s for 0.9.

**Cause.** Host lists were expanded into strings, in three copies, before any length was checked, and again for each question. For each switch above a slow path, sets of all the machine's hosts were made.

**Fix.** A list is counted, and its longest name measured, from its brackets alone. Hosts are never kept expanded: their names pass once through one buffer, to be looked up among the job's.
A server keeps parsed topologies by their hash, and counts the reading in its memory. Questions go to the job's part of the machine, in which switches with the same children count once.
So a fat tree of any size has twelve parts to try. See [the design](../topologies.md).

**Tests.** `topology::tests::millions_of_long_names_…` and `a_large_machine_costs_a_job_no_more_tries_…` in `crates/trace`, and `fuzz/run 60 topology hosts`.

**Cost.** One pass over the machine's names remains for each `diagnose` that is not already answered. A job's part with over 4 million switches above its leaves, summed over those, is refused.
