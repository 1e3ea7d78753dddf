# Calls of many messages took a build past `--memory`

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** 96,000 events with 4 million messages in `MPI_Startall` took 1,682 MiB at `--memory 256MiB`.

**Cause.** The survey's rate of sampling followed from the events, but it samples the halves of messages.

**Fix.** A rank with over four halves for each event of the mean rank gives up sampling. The survey is then made again, at a rate that
follows from the messages.

**Test.** `calls_of_many_messages_are_built_within_memory` in `crates/cli`.

**Cost.** That build peaks at 162 MiB. Such a trace is read once more, as is one where a single rank has most of the messages.
