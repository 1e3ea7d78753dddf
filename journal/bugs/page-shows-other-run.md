# A tab showed another home's answers

**Found by** a tester of the pages (a model) that had not written the code, in Chromium.

**Showed as** the old trace's stalls under the new trace's name, after `ui` was started on the same port with another home.

**Cause.** The page kept answers by the run's id, and every home has a `run-1`.

**Fix.** Answers are kept by the key of `ui`, the trace's id and name, and the run's id and digest. Other open tabs
show their view again when the key changes, or when their trace's name has gone to another trace.

**Test.** `figures.mjs`, "a tab never shows the answers of an earlier home".

**Cost.** None measured.
