# An export waits for a server that is cut off (open)

**Found by** a tester of faults (a model) that had not written the code.

**Shows as** 20 to 30 s of silence when the server that sends an export is cut off from the others, although the client knows
three healthy ones. A killed server costs 2 s. The bytes are right in the end.

**Cause.** Not pinned down. The finder's 30 s equal the store's limit for a bulk call, and only fetches of tiles give up when
their server finds itself cut off.

**Tried.** Nothing.

**Expected failure.** `tests/known_issues/cluster/cut-off-export-waits.py`.
