# Requests moved while their rank was outside MPI

**Found by** a tester of the recorder (a model) that had not written the code.

**It showed** as 0 ms predicted for a measured 312, with a delay between a large `MPI_Irecv`, or an `MPI_Iallreduce`, and its wait.

**Cause.** A transfer ended at its partner's post. An edge from the partner's return to MPI came only where the recording happened to wait for that.

**Fix.** `habits` settles for the whole trace whether the library needs its rank to be inside MPI. A sampled send that ended while its receiver was away
rules that out. Otherwise it holds under Open MPI and MPICH, and under another library once three calls have waited for it. `window/moves.rs` then finds the call
that moves each request, and carries it across windows. In both libraries a post drove nothing, even when its message had been announced, and a sender
that was away held its receiver only over TCP. [The check](large-collective-holds-nobody.md) covers these calls too.

Moving the receive's post to its wait was rejected on paper: it would turn a late receiver into a lack of progress, and a synchronous send that ended early into a wrong clock.

**Tests.** In `habits` of `crates/graph`: `a_large_send_waits_until_its_receiver_is_back_in_a_library_that_needs_that`, `a_transfer_moves_in_the_first_call_that_its_receiver_makes_once_it_can`,
`a_non_blocking_collective_of_several_rounds_waits_for_its_members_waits` and `moves_are_the_same_whatever_the_windows`.

**Cost.** Recordings get other digests, and their windows with such requests are not built from templates.
