# Some recoveries from copies left expiry on (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code. Another (a model) showed it as renamed-copies-keep-expiry, with a survivor on its own folder getting the call.

**How it showed.** Copied folders were recovered together with a new server, which got the call. Expiry stayed on, so a trace that was pinned after the copy would lose its events.

**Cause.** [The check](recover-drops-a-pin.md) judged every renamed folder by that of the called server, and an empty one is no copy. It also trusted any folder under its own name:
a copy that a broken-off recovery had already rebound, a damaged log, and a log that a witness had shown to be rolled back.

**Fix.** Each held voter says for itself whether its log has all that it confirmed. It does not if the log is a copy, empty, damaged, behind its floor, known to be rolled back or to have a rival, or in the midst of a change of voters.

**Tests.** `scenarios::expiry` in `crates/control`. They also demand that moved folders, and one whole voter of two, keep expiry on.

**Cost.** One more call to each voter in a recovery, which was not timed. A voter of 0.5.0 cannot be asked, and counts as a copy.
