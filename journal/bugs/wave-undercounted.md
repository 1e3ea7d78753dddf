# A wave's reach is undercounted (closed)

**Found by** testers of the answers (models) that had not written the code. A stall "delayed 14,599 other ranks" of 16,383, and another "all 15 by 297 ms" for 1,181.

**Cause.** The wave was left after 8 million events, even within the step that was asked about, or once every rank had been hit at all. Both counts were worded as whole.

**Fix.** It is always followed to the end of that step. After that it ends only if it dies, meets a cut, or has made every rank and message
equally late. If the 8 million events pass first, `is_partial` is set and the sentence says "at least".

**Tests.** `denials::a_wave_is_followed_for_as_long_as_its_delays_grow`. The judge holds `ranks_hit` and `time_lost_ns` to the rows.

**Cost.** Not measured. `why` compares the rest of a step of over 8 million events, and up to that many more in a job without cuts.
