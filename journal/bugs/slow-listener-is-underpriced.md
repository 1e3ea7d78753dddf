# A slow rank with a listening thread was priced too low

**Found by** a tester (a model) that had not written the code. 0.6.0 has it too.

**It showed** in a halo exchange whose messages a second thread receives. Of three ranks with 20 ms of work, one has 30. Sharing that gains about 167 ms in 25 steps, and `diagnose` gave 0.1 to 8.5 ms.

**Causes.** The slow rank's listener hears in the middle of its work. Every replay made the rest of the work wait for that message, though the main thread needs it only after its own send.
[The two readings of a range](threads-and-settings-misread.md) differed only in what came before the message.
The message also cuts the rank's block in two. The loss table took two pieces of 15 ms, against its peers' one of 20, for more work at the same pace, and so had no entry.

**What was done first.**

- The work before the message was named after the listener's call, and the rest after the main thread's. So even ranks got findings of 20% and 34% of the run, and a stall of 400 ms was told as 380 ms that may have been a wait.
  Both parts now have the main thread's name. The even job has no finding, and the stall is 400 ms of compute.
- The slow rank then had no finding, since its replay gains nothing, and `diagnose` denied any fault. It now gives the doubt `listening`, with the rank and its excess.

**Closed by two truths.** A main thread that spun for the message gains only what comes after it, and one that worked on gains all. The low end of a range has the first. The high end now has the second: the message has no edge there,
since the trace does not show when the main thread needed it. Among peers with listeners, more pieces are no longer more work. So the rank is a finding with all of its excess, which is listed for its gain at that end.
The figure is still the likeliest replay's, which has both the work and the edge, and so may be nothing. Under a tenth of the range's top, `diagnose` prints `?` and the range. The JSON keeps the figure.

| Option | Result |
|---|---|
| The high end without the edge, alone | `run`'s range held both twins, but `diagnose` still had no finding. With 60 ms more, the table would have had 53 |
| A range up to the rank's whole compute above its peers' | It held where there was a finding. On a real job on a busy machine, another rank's slight delay led, and the slow rank was not named at all |
| No edge in the likeliest graph | Not built. A delay of the sender would then never reach the rank |
| The edge after the rank's next send | Not built. That send need not be where the message is needed, and the listener's next post cuts the block too |

**Tests.** `listening` in `crates/blame`, and `waits::work_has_one_name_whether_or_not_a_listener_hears_during_it` in `crates/timeline`. The `?` has `a_figure_that_misses_nearly_all_of_its_range_is_not_printed` in `crates/cli`.
