# Calls with no record, shares of nothing, and excerpts

## Calls that vanished

Each reader guessed from a name's prefix whether a call was local, and anything that it did not know was.
TAU's `MPI_Allreduce()`, EZTrace's `MPI_Sendrecv` and loops of `MPI_Iprobe` so became fixed costs under
"Nothing was found". Now one table lists the standard's functions, local is what needs an entry, and a test
checks it against the list in MPICH 5's headers. Tracing one program with every collective under EZTrace 2.0
showed one more way to vanish: its non-blocking collectives have a begin record and no end.

| For `MPI_Iprobe` with no record | Why not, or why |
|---|---|
| Take the last probe to have seen the next message received | Rejected untried: a probe that failed would end before its send, which moves clocks or makes a cycle |
| End the polling loop in the blocking receive | Chosen. The receive's own edge is always causal, and tables gain too |
| End loops of tests in the wait likewise | Only after 100 us of tight polling: work with a test after each piece, and a wait at the end, is the usual overlap |

Counting every communicator made with no record gave a warning to 8 of the 15 shared archives, for most of
them from one call at start-up. Those before the first step or message are now only noted.

## Shares of nothing

No bytes had meant both "none" and "not known", in stored chunks too. Reading every 0 as none would have
taken the edges out of every table without a `bytes` column. So a source that is sure marks the part.

The first idea was to decide each instance from its times: if nobody left before the last entry, it
synchronised. That fails for non-blocking forms, whose waits come late anyway, and depends on where windows end.
A window also cannot tell whether a member that has yet to enter is empty. So a member that leaves early waits
for the givers that had entered, whatever the sizes, where it used to lose its edge.

Waits that were seen were first left to the rule for held calls, which wants the partner's entry in the last
quarter of the excess, and so misses a library that holds everybody and then takes long. So where all members
usually wait for each other, a call that stays until the last member comes, over 4 us after its own data, keeps
its edge to all of them. That was meant to mend FD4, whose unexplained time went from 16,510 to 17,083 s once the zeros
in its `MPI_Allgatherv` were believed. The guess was wrong: the figure did not move. In the turns looked at, about 20 of
1,024 members give, and the others leave soon after the last giver, often before the last member has come, as the
rule has it. Where the 570 s lie is not known.

Three ranks under Open MPI 4.1.4, with the empty one delayed by 200 ms in one of 12 steps of 30 ms, one run each:

| Call | Real delay, ms | Predicted |
|---|---|---|
| `Gatherv` | 0 | 0, and 136 before |
| `Scatterv`, `Iscatterv`, `Allgatherv`, `Ialltoallv`, and 11 collectives of nothing | 0 | 0 |
| `Reduce_scatter` | 171 | 171 |
| `Igatherv`; `Iallgatherv`; `Alltoallv` | 140; 170; 170 | **0** |

The last row is the rule's price. The library sends empty messages there, and a recording in which the empty
rank always comes early does not show that the others would wait for it.

So one instance that shows it now decides for all of its kind on that communicator, and a trace with none makes runs say so.

| Where to judge | Verdict |
|---|---|
| While matching, which sees every instance whole | Exact, but a trace that turns out to hold is sliced and matched twice |
| From the survey's samples | They hold about one world collective at 65,536 ranks |
| In the survey, from a summary of each instance that merges, keeping those with the lowest keys | Chosen. It needs no further pass: slicing only reads the members as not empty |

A member of a sparse all-to-all does not know who came last, and the last does not know who needs it. Each member
gives a mask of the ranks that it spares, modulo 64, which can miss a proof and cannot invent one.

This looked like a regression on a program in which ranks 0 and 1 exchange, and so do 2 and 3: a delay of 100 ms on
rank 1 was expected to cost nothing, and was now priced at 98 ms. The expectation came from the standard and had never
been run. Putting the delay into the program settles it (Open MPI 4.1.4, three runs each, ms):

| Call | Loop | With the delay | Predicted change |
|---|---|---|---|
| `Alltoallv`: by default, with the linear algorithm, and without `coll/tuned` | 251 to 252 | 349 to 353 | 97.8 to 98.0 |
| `Ialltoallv` and a wait | 252 | 252 | 0 |

The model's rule is still that a collective makes nobody wait for data that it does not move, and 0.2.0 predicts 0 for both
rows. So the edges were taken out again, and the verdict only tells runs what the trace shows. That leaves the first row 98 ms too
low under this library. [The edges](bugs/empty-member-holds.md) have since been put in.

## Cancels that come too late

Reviving a cancelled receive whenever its channel has a send left over was rejected: a job that cancels in
time and leaves its last message unread looks the same, and would have every later receive paired with a
later send. Too many receives, in contrast, cannot happen in a whole run. So a doubtful receive counts as
having matched until its channel proves otherwise.

## Excerpts

Counting each channel from the start of the trace would make `export --steps` exact, but it would read the
whole trace for five steps, and do nothing for a table that a user has cut. Import lines the channels up by time
instead. Over every range of steps of random programs, the first version still refused 165 of 8,966 ranges,
all with groups of ranks that end in different steps. What remains is ambiguity at step 1, where a message from
step 0 looks like a wrong clock.
