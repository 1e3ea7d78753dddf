# Faults of the web view

**Found** in Chromium by a tester (a model) that had not written the code, on 0.4.0. **Fixed.** The tests are in `crates/cli/tests/browser`.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| During an upload, "The cluster needs attention" came and went, and moved the Cancel buttons. The upload showed no progress | A count of copies took a write under way for a missing copy | Status counts again after 0.5 s, and reports a holder only if it has not caught up with the first count. The warning is on the title's line. An open trace shows its chunks | `outages.mjs`, and `copies_are_in_flight_only_if_their_holder_keeps_up` |
| A node's cell said 51.9% waiting, and opened on 3.1% | It divided the waiting in each rank's own step by the slowest rank's step, and zoomed to that rank's time | The map of nodes has an axis of steps, and gives times. A click spans those ranks' own waits | `diagnosis.mjs` |
| A click on a short wait explained a longer one, and lost the zoom | `why` could only take a rank's longest wait | `at_ns` chooses one, and the address keeps the map | `diagnosis.mjs` |
| 4,346 characters of flags hid the result; a name of 126 characters overlapped; a narrow window hid a new answer | Layout | Flags fold, names wrap, and a new answer scrolls into sight | `diagnosis.mjs` |
| With no majority, a minute passed before a page said so, and `ui` did not start | The page retried four times what the gateway had retried for 15 s | A late call makes the page ask what a server last knew, which the gateway does not retry. `ui` starts if any server lives | `outages.mjs` |
| The suggested jitter stayed; a refusal marked no field | A draft did not say that its jitter was the form's own | It does. A refusal's text is matched with the fields | `form.mjs` |
| A what-if on a second step group "changed nothing" | A run keeps the figures of its main group | The page and `run` compare each group | `diagnosis.mjs` |
| A slow node was 24 rows; a sentence came four times; a spool's import had no diagnosis | Wording | Rows fold by node, and sentences come once | `diagnosis.mjs`, `record/kept.rs` |

Hiding the missing copies of all open traces would have been simpler. It would also hide a full disk for as long as a job runs.
`under_replicated` still gives the count, so it can be above 0 in a healthy cluster that is taking data.
