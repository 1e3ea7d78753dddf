# `diff` passed a slower run that had a first read and periodic output

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** 32% less for a run whose compute was 10% slower, and which had 200 steps against 40.

| Cause | Fix |
|---|---|
| A first read or last write of about an output's size counted as one of the outputs | The outputs' rhythm is taken out first, and what is left may come once |
| A last write before the very last step had no twin | Steps pair by their distance from the end, up to three |
| A summary has only the sums of one rank's delays, so its read could not be told from its outputs | The steps' own lengths give its size, and it is taken from the delays that are then most alike |
| One rank's output was a stall in a run that had it twice, and work in the longer one | It is work in both |

We drew 200 fresh pairs of 40 to 200 steps, with a read, outputs and a last write by one rank or by all. Before, 74 had a change over 2 points off, or a finding where nothing had changed. Now none has.

**Test.** `like_work::a_first_read_and_a_last_write_are_told_from_the_output_between_them`.

**Cost.** A few more passes over the two summaries, if the runs differ in length. It was not timed.
