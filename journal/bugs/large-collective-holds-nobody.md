# A large rooted collective did not wait for its receivers

**Found by** a tester of the recorder (a model) that had not written the code.

**It showed** as 0 ms predicted for a measured 306, with a late receiver in a gather, reduce, broadcast or scatter of 800 kB.

**Cause.** Rooted collectives had edges only along the flow of data, at any size.

**Fix.** Over the eager limit, senders also wait for their receivers' entries (`window/reach.rs`), under any library, unless a sampled instance shows that they do not.
On a node the default limit is now the library's own. With 65,535 bytes, a send or broadcast of 16 kB held nobody either.

**Checked** on 4 ranks of one busy machine. A program delayed each rank in turn by 70 ms, before the call or between its post and its wait, in 22 kinds of collective
and 3 kinds of send, of 64 bytes and 800 kB, and noted who was held. Recordings of the same calls with random arrivals then got the same delays.

| Of a rank's turns with another one delayed | Open MPI 4.1: 0.3.0, now | MPICH 4.0: 0.3.0, now |
|---|---|---|
| Held in truth, and not in the prediction | 1,804 and 483 of 5,418 | 2,168 and 525 of 5,904 |
| Held in the prediction only | 208 and 307 of 4,338 | 115 and 363 of 3,852 |

So there are more false edges than before, most of them in small non-blocking collectives, where a member that is away holds only some others.
What is left lies in trees and rounds, which a trace does not record, and in collectives between groups. The libraries' own trees were not built in: they change with the
version, the size and the nodes, and a trace does not tell `MPI_Gather`, which has a tree, from `MPI_Gatherv`, which has none.

**Tests.** `habits::a_large_rooted_collective_waits_for_its_receivers_unless_the_trace_shows_otherwise` and `habits::a_librarys_own_eager_limit_stands_in_where_the_trace_shows_none`, in `crates/graph`.

**Cost.** Other digests, and a window with such a collective is not built from a template.
