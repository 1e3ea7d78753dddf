# The pages showed wrong figures and labels

**Found by** a tester of the pages (a model) that had not written the code, in Chromium.

**Showed as** these:

- 13.9% of waiting for a group that waited 55.5%: the share was of all ranks.
- "No stall was found" under a range of steps that the view did not show.
- A heat map of the whole run for the range `20..`, which the page could not read.
- "step 5" above the block of step 8: only round steps had labels.
- Step 200 for each of the steps beside it, since the cursor snapped to stalls.
- The first seed's range beside a prediction that is a mean over seeds, on the command line too.
- Five causes that were each "most on" another rank.
- A cell of "steps 78..79" that opened step 83. The tip had the slowest rank's step, and the click the rank's own.

**Cause.** Each is given above.

**Fix.** Shares are of the group's ranks, a range is named and can be cleared, open ends are read, a wide step has its
own label, nothing snaps, and each end of the range is a mean over the seeds. The tip asks for the rank's own step with the
call that the click uses. Opening the slowest rank's step instead was rejected: it explains another wait than the one clicked.

**Test.** `figures.mjs`, one test for each. In `views.mjs` the tip of a rank is now awaited.

**Cost.** The cursor on a map of single ranks makes one call when it has rested for 120 ms, and names the step only then.
