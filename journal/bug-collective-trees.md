# Predictions do not know a collective's tree or rounds

**Open.**

**Found by** the model that fixed [large collectives](bug-large-collective-holds-nobody.md), when it checked that fix against real libraries. That entry has the counts.

**How it shows.** Under MPICH on 4 ranks, with 100 ms in each of 6 steps, on a busy machine:

| The delay | Measured | Predicted |
|---|---|---|
| On rank 2, which passes a broadcast on to rank 3 | 401 ms | 0 ms |
| On rank 0, between an `MPI_Ibarrier` and its wait, where it holds only rank 2 | 2 ms | 491 ms |

The second kind became more common with [progress outside MPI](bug-progress-outside-mpi.md).

**Cause.** A trace does not record who passes data to whom. So an inner rank holds its children only where the recording shows that, and a member that is away holds all others.

**Tried.** Building the libraries' trees in was rejected on paper: they change with the version, the size and the nodes.

**Expected failures.** `collective-trees.missing-hold.py` and `collective-trees.false-hold.py`, in `tests/known_issues/answers`. They time real jobs, so they never block.
