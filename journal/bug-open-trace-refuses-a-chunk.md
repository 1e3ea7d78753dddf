# An open trace refused a chunk with 429 (open)

In the audit's scene `three`, with seed 9005, two uploads to an open trace got 429 amid faults. No acknowledged chunk was lost.

**Cause.** Not traced.

**Expected failure.** None.
