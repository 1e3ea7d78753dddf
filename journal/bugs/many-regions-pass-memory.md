# A trace of 100,000 regions took a server of 512 MiB to 0.9 or 1.1 GiB

**Found by** a reader of the testers' leads (a model) that had not written the code, and by trying the lead on `diff`.

**Cause.** The loss table takes about 4 KiB for each region, and 768 bytes more for each of a few steps, and no question reserved that. It is made after every import, for the job's summary.
A rare region also got room for rows that never came, and the widest bar of all columns was sought again for each column, which held the memory for over a minute.

**Fix.** A question reserves by its trace's regions, or is refused with the `--memory` that it needs. Among over 2,048 columns none gets room ahead, and the bar is found once.

| 100,000 regions, debug build | `--memory` | Outcome |
|---|---|---|
| All in each of 6 steps | 512 MiB | Refused, naming 959 MiB. Peak 121 MiB |
| The same | 1,100 MiB | Answered. Peak 887 MiB, for 831 reserved |
| 100 in each of 1,000 steps | 700 MiB | Answered. Peak 488 MiB |

**Limit.** The figures come from 4 ranks and two threads. Many regions on many ranks were not tried.

**Test.** `a_question_reserves_memory_for_each_region` in `crates/cli`.

**Cost.** `steps` and `waits` reserve as much, even once the table is made. `nodes` is refused while such a job has no summary, and names it. Not timed.
