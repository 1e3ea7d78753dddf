# Nobody read the Raft log until it was too late

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** One sector of the log went bad on one voter after another, with a healthy status in between. After a
restart of all, a confirmed trace was gone and a revoked token worked.

**Cause.** The file was read only at a start, and the damaged voters then agreed on the longest remnant.

**Fix.** Each server checks both copies of every record of its log and identity every 10 s, and writes a damaged file again
from memory. Voters do not start from logs of which a majority is damaged, unless one takes over.

**Test.** `histories::logs_that_are_damaged_in_turn_...` in `crates/control`.

**Cost.** One read of the log every 10 s, and at most 1% of the time.
