# An open trace refused a chunk with 429 (open)

In the audit's scene `three`, with seed 9005, two uploads to an open trace got 429 amid faults. No acknowledged chunk was lost.

**Cause.** Both replies say that a disk is full, and ask for 153 bytes. A repeated chunk is promised to be taken, except after a restart on disks with no free byte. This is probably that exception, which was not confirmed.

**Expected failure.** None.
