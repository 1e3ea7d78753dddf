# A snapshot split one model into several

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name, with made-up traces.

**It showed** as ranks of one model that ended at different steps, when one lagged or had just stalled.

**Cause, fix and cost** are [those of a killed job](late-stall-splits-one-model.md), which is cut by the same code.

**Tests.** The tests of marked steps there and [for a slow rank](killed-job-loses-slow-rank.md) each build a snapshot too.
