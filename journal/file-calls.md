# File calls are no communication

**The problem.** A job that spent a third of its time in `MPI_File_write_all` was told that a faster network could give that back.
Collective file calls were priced like collectives: `--slow-comm` scaled them, `--network` repriced their edges by their bytes, and their
lengths went into the fit of the network.

| Option | Result |
|---|---|
| A new kind of part in chunks | Traces that are already stored would lack it |
| Only a new kind of work for the residual | An edge of 16 MB still takes its modelled transfer out of the call, and follows the network |
| **A kind of work, and an edge that costs nothing** | Chosen. The residual is all of the call's time after its last member came |

The build finds file calls by their ops, which every release has kept. It also gives them two kinds of time that lay elsewhere: a wait
or a polling loop that completes only file requests, and the sleep or disk wait that the recorder noted inside a file call.

**Cost.** A library moves data between ranks within a collective write. No trace shows how much, so `--network` leaves it out. A wait that
completes both messages and a file request is communication.

**Test.** `files::file_calls_follow_slow_io_alone` in `crates/sim`.
