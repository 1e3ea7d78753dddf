# The documents promised wrongly

**Found by** a model that listed the promises, and had not written the code. Another such model checked each point against the mended pages.

**Showed as** a README that knew no loss or wrong answer, three bugs that were listed as limits, and pages that contradicted each other.

**Cause.** After a failing run, an exception was added to the promise on one page, and the other pages kept it whole.

**Fix.** The README lists the open bugs.

| Subject | The pages now agree that |
|---|---|
| A chunk that is sent again | It is taken, or the client is told to try again, [on full disks too](open-trace-refuses-a-chunk.md) |
| Questions and `delete` on a full disk | They work. That they can fail with no free byte is [a bug](full-disk-refuses-delete.md), and no limit |
| One fault's cost | The aim is 2 s. Misses are [a bug](one-fault-costs-seconds.md) |
| `--memory` | A server keeps to it. Misses are [a bug](small-servers-pass-memory.md) |
| [Rolled-back voters](rolled-back-voters-forget.md), [the setup's token](setup-token-works-in-two-clusters.md) and [repaired clocks](estimated-clocks-told-as-fact.md) | They are bugs, and no limits |
| An earlier release's run | It gives detail if its timeline is the same, and otherwise the command for a new run |
| Expiry | A trace's age counts from its first build, and snapshots expire too |
| A cluster's id | `cluster init` and `cluster recover` make it, and a home, `--alone` and `cluster up` call them |

**Limits that stay.** A home and `serve --alone` keep one copy. Timelines are identical within one version of the model, and only `--protocol ordered` uses null messages.
A job fails after three deaths over `--memory`, and a build after an upgrade fails on a disk that stays full. The figures stop at 300 machines, and are those of 0.5.0.

**Tests.** None compares pages. [The audit](../../tests/audit/README.md) checks the promises themselves, and [the check of an upgrade](upgrade-check-knows-one-model.md) knows both releases' models.
