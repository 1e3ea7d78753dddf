# Questions after `--balance` or `--mend` took minutes (fixed)

On 573 million events, a `why` after `--balance` took 392 s, and a `diagnose` after `--mend` had not ended in three minutes. The machine was loaded.

**Cause.** Each task made its model anew, and a model measured the whole trace before it did anything. There were three such paths:

1. A balance read every selected step, also in each server's part of the run itself.
2. A mend is measured on the table of all that comes before it. Only the recording's was stored, so each task of a mend after another change made that table alone.
3. A question that tries a further change on a mended run, such as free communication, moves the mend behind that change. So even a plain `--mend` met the second path.

**Options.** I built only the last of each.

| | Balance | Mend |
|---|---|---|
| Keep each run's measured model on every server | Each server still reads the trace once, and holds up to 256 MiB a run | The same, and the third path stays |
| Measure once, and send it with each task | Up to 256 MiB to move | The cuts go out with some 1,500 tasks a table |
| **Chosen** | A task measures only its own windows' steps, since a step's loads need no other step | Whoever hands out tasks first has the cluster make and store their tables |

Tasks only load tables. One that waited for a table could hold the memory that the table's own tasks need.

| Seconds for 63 million events of `hotspot` on ten local servers, one try each at a load of five times the cores | Before | After |
|---|---|---|
| `run --balance` | 29 | 1.3 |
| Its first `why`; its `diagnose` | Each over 40 | 3.5; 15 |
| `diagnose` after `--mend` | Over 40 | 1.8 |
| A run of slower compute with two rounds of `--mend` | Over 40 | 4.9 |

**Test.** `rereading::no_task_reads_the_whole_trace_for_a_balance_or_a_mend` in `blame` gives each task a model of its own, counts the tiles that all read, and compares the answers with one process's.

**What is still slow.** If all keepers lose a mend's table during a question, its tasks make it alone. A cohort that lost a band of a balanced run measures all ranks in that band.
