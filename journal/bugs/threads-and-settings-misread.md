# A listening thread passed for the rank's wait, and settings in files were missed

**Found by** the project's own journal, which left both open.

**It showed** in a job with neither steps nor collectives, where the waits of a heartbeat's listener took the place of the rank's compute. And with `btl = self,tcp` in one of Open MPI's files, the build assumed the habits of shared memory.

**Causes.** A thread was judged by its calls in each step or between collectives, so without those it was never judged. Settings were read only from the environment.

**Fix.** After 64 waits with no collective, each wait of the main thread is a round. A thread that always waits, is passed by those and keeps no pace with them is in the background.
The agent reads Open MPI's override file, the files of `--tune` and `--am`, the user's and the system's, in the library's order. Asking the library through `MPI_T` was not tried, since that loads all its components into the job.

In a pipeline a rank receives before it sends, so the waits of a thread that always listens counted as compute. The calls do not say whether the main thread works or waits for its helper, but the recorder has its time asleep.
Such a wait now counts if the listener hears first in every step, and the main thread slept for all the time until its message. A recorded rank that waits out a stall of 1 s so has that waiting.
A first version took any shorter sleep for the end of such a wait. A tester (a model) that had not written it showed false waits in a rank that sleeps first and then works.
In a job's first steps, the judgement is put off until the call is written, a second or more later, so the steps after it count too.

**A failed attempt,** whose code is lost, counted a thread's sleep as waiting. It took a sleep on a device for a wait on a message, and still missed the first steps.

**Tests.** `waits::a_sleep_in_the_first_steps_is_a_wait_only_if_later_steps_show_a_pipeline`, `waits::a_listener_is_known_without_steps_or_collectives_unless_it_keeps_step` and `waits::a_listeners_wait_is_the_ranks_for_as_long_as_the_main_thread_slept_for_it` in `crates/timeline`, and `setup::open_mpis_files_count_in_its_own_order` in `crates/agent`. Only the pipeline was tried on a real job.

**Cost.** An agent reads its rank's memory map and a few small files at its start. It was not timed.

## A main thread that spins, or works first

0.6.0 left these as compute: a main thread that spins for its listener, work before a sleep, a job's first three steps, and imports, which have no sleeps. A stall of 1 s on the sender then looked like one on both ranks, and removing it gave nothing back.

**Closed by two truths.** A thread that spins and one that works leave the same record. The timeline now marks that time (`Part::LISTENING`, an absence of no length, which earlier releases pass over).
The low end of a range takes it for the receive's wait, and the high end for work. Recordings of 0.6.0 have no mark, and keep their reading.

| Option | Result |
|---|---|
| Pieces of work between invented tests | Not built. Three more events for each message, and a stall would be cut into pieces that `--trim over=` does not match |
| All of it as marked compute | The range held both twins. But on real jobs `why` named the listener's rank first, and with a region around the step it said that "most ranks" had lost 991.6 ms. The planted stall was not named |
| All of it as a wait, if the listener always hears first | Not built. In a halo exchange the slowest rank always hears first, so its work would be hidden |
| **Marked compute, and a marked wait for what is beyond the usual, once the silence outlasts a whole step** | Chosen. By then a main thread that only worked would have sent, unless it stalled for just as long |

That rule only picks the likeliest graph, and every sentence has both readings on either side of it. A stall that the listener waited for is priced "unless rank 1 worked all the while".
Marked compute has the cause `listening`. A sentence about all of such a rank's compute says "or waited for a listening thread", and `waits` gives both amounts.

A job of two or three steps had a second fault: its listener had no pace yet, so it was in the background and its messages had no edges. One that has heard first and alike in every step so far is now the rank's.

**Tests.** `listening` in `crates/blame` has the twins. `waits::the_time_before_a_listeners_message_is_marked_and_is_a_wait_once_it_outlasts_a_step` in `crates/timeline` has their rows, and
`record::threads::a_rank_that_spins_or_sleeps_for_its_listener_may_have_waited_for_a_stall` has real jobs.
