# Some generated programs are misread for causes that have not been traced

**Found by** the judge, in [5,000 programs](../docs/accuracy.md) to which nothing had been adjusted.

**How it shows.** `stalls` or `why` denied a planted loss in 14, and led with a wrong rank in 9. `diagnose` denied one in 5 and invented one in 7, and missed or mispriced more.
Several are of [two models that never meet](bug-models-apart-share-steps.md), or show only once their steps' marks are hidden, so they may be known bugs.

**Cause.** Only four of them were examined. No fix was tried for the rest.

**The judge's errors.** Six of the marks, among them this bug's expected failure, were [errors of scoring](judge-errors.md). In seed 132000958, `stalls` lists a rank's scatter after the planted stalls, and that mark is right.
