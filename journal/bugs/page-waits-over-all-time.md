# The waits page gave a share of over 100%

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** "Ranks waited for 6455.3% of these 301.2 us", for step 1 of a real trace.

**Cause.** The waiting is that in each rank's own steps. The page divided it by the ranks times the steps' length, as the last
rank times them. A rank that enters a step early waits outside that span.

**Fix.** For a range of steps the share is of the time that the ranks computed or waited in them, and the sentence says so. A run
does not store the calls' own time by rank, so that is in neither part. The whole run's share is as before.

**Test.** "the share of waiting counts the time of ranks that enter the steps early" in `figures.mjs`.

**Cost.** None.
