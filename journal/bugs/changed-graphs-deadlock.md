# Surveys deadlocked a server

**Found by** a tester (a model) that had not written the code. 700 submits of `--overlap` stopped a server for everyone. After two restarts, a `waits` about a `--drop` waited for ever on an idle cluster.

**Causes.** Each survey held one of the runtime's 512 blocking threads, and waited for reads that needed another. And a question held its memory while its shares needed a survey, which waited for that memory without a deadline.

**Fixed.** A survey takes a place in a fair queue first, which refuses when its line is long. Whatever waits for the runtime on a changed graph's behalf has a thread of its own. A survey's parts share the memory that a question about that trace holds for edits, and wait at most 10 s for the rest. A restart no longer loses a survey.

**Failed attempt.** With that alone, the same user's tiny build waited over 30 s behind the 700 runs, which all counted as quick. An event of a changed graph now weighs as eight.

**Cost.** One user's surveys of one size go four at a time on each server.

**Tests.** `reshaped::tests::more_surveys_than_the_runtime_has_blocking_threads_all_end`. The second case has no test of its own. Those of the stored survey and of the shared room cover two of its three guards.
