# An exported table lost time off the CPU in a polling loop, or at an excerpt's edge

**Found by** a tester of the clients (a model) that had not written the code, as a lead.

**Showed as** a few changed rows after export, import and export of a polling program. In a table made to show it, polls that were recorded at 5 ms
came out at 1 ms, with no length.

**Cause.** The graph moves time off the CPU from a call to the mark after it, and the export gave it back only on reaching that mark. By then a loop's
polls had been squeezed into the shorter call. If the mark began the next step, an excerpt that ended before it never got the time back,
and one that began with it gave the mark a length.

**Fix.** The export looks ahead to the mark before it writes the call. Perfetto still draws the absence as a slice of its own.

**Test.** `exports::calls_keep_their_time_off_the_cpu_in_a_polling_loop_and_at_the_end_of_an_excerpt` in `crates/cli`.

**Cost.** 8 more bytes for each call in a batch, and one more read of a chunk where a mark lies in a later chunk than its call. Not measured.
