# A listening thread passed for the rank's wait, and settings in files were missed (partly open)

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

**Left.** Other tracers do not record sleeps, and a main thread that spins for its helper looks like one that works. The recorder has only the sum of the sleeps between two calls, so work followed by a wait looks like a sleep followed by work. All of these keep the old reading, as compute, and `recorder/threads-and-settings-misread.spin.py` is the expected failure. Work that overlaps a helper's wait after the rank's own sends is not seen either, and the health report warns of such waits.
A wait that is written before the job's fourth step stays compute too (`recorder/threads-and-settings-misread.early.py`). Holding it back for longer would lose it with a host that dies.
Spinning and working give the same input, so only a reply with both readings can be right. That was not built: it needs a mark on the event that every answer carries, and chunks that servers of 0.5.0 can build have none.

**Tests.** `waits::a_sleep_in_the_first_steps_is_a_wait_only_if_later_steps_show_a_pipeline`, `waits::a_listener_is_known_without_steps_or_collectives_unless_it_keeps_step` and `waits::a_listeners_wait_is_the_ranks_for_as_long_as_the_main_thread_slept_for_it` in `crates/timeline`, and `setup::open_mpis_files_count_in_its_own_order` in `crates/agent`. Only the pipeline was tried on a real job.

**Cost.** An agent reads its rank's memory map and a few small files at its start. It was not timed.
