# `diagnose` took time with the square of the regions

**Found by** a reader of the code (a model) that had not written it, from [a lead](../leads-after-0.5.md).

**Cause.** For each of a rank's regions or delays, three places searched all of its delays or totals.

**Fix.** Delays are summed once, and totals are found by bisection.

**Test.** None, since no answer changes and tests assert no speed. With 50,000 regions, one `diagnose` took 4.4 CPU seconds before, and 1.0 after in a less optimised build.

**Cost.** None.
