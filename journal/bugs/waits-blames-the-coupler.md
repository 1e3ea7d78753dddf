# `waits` blamed a coupler that did no work

**Found by** a tester (a model) that had not written the code.

**It showed** when a coupler took 60 fields from a slow model while others waited for its answer. It got 71% of all waiting.

**Cause.** A wait was passed on only through the late rank's last 32 waits. All that came before counted as that rank's own delay.

| Option | Why not |
|---|---|
| A higher limit | The next job has more fields |
| No limit | A server of N clients costs N² a step, and ranks that never meet would be compared over the whole run |
| Count waits in a row for one sender as one | It misses a gather from many ranks |
| Keep the longest waits | It misses many equal ones |

**Fix.** Every wait of the cause that ends within the wait for it is passed on, however many there are (`account/older.rs`). A row of them is handed over as blocks of 2, 4, 8 and so on, each made once, so a wait costs the logarithm of their number.
Waits that have left the log, which is thinned every 4 million events, keep their time under their four main origins. A wait that reaches into those takes its share of them by time.

**Test.** `couplers::` in `crates/blame`: 8 to 400,000 fields, from 1 to 100 ranks.
