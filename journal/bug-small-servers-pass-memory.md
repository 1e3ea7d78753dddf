# Servers passed their `--memory` (partly fixed)

**Found by** testers of load and of the core (models) that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| An import of 2,000 regions and 50,000 steps killed servers of 1 GiB | `diagnose` kept two arrays of all steps for every region | It keeps only the steps that a region is in |
| 32 calls of `steps` or `compare` took a server of 512 MiB to 0.8 or 1.1 GiB | Each call's list and JSON were in no reservation | A call first takes a *holding*, and keeps it until its reply has gone |
| 24 calls of `diff` killed a server | Each decoded both summaries before it reserved | The holding comes first |
| `watch` of 2,097,152 ranks killed one server after another | The ranks' reports were in no reservation | They have a holding, or the status names the memory that they need |

A plain reservation would not do, since a call would then wait for its own question. So holdings count in the ledger, but no question waits for one, and pools of their own bound them.

**Tests.** `long_lists_take_turns_…` and `watch_names_the_memory_…` in `crates/cli`, and `a_holding_counts_…` in `crates/server`. None in the repository covers the first row.

**Left.** The step chart, which `report` uses too, has no holding. Nor have `nodes` and the storing of a summary. Reports count while they are gathered, and not while they are judged.
A diff's holding is an estimate of at most half the room. A mix of small requests once took 594 to 742 MiB of 512, and its cause is not traced.

**Cost.** Not timed. A question opens its run once more, a long reply is copied once more, and a sum over steps takes a binary search. Large replies take turns.
