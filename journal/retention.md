# Retention

**Problem.** A year of jobs does not fit, but `diff` and `nodes` want a year. The store frees data only by whole owners.

| Where the summary lies | Why not, or why |
|---|---|
| In the catalogue | From 20 kB to megabytes a trace, in every server's memory |
| With the trace, whose other records are removed | Repair would copy them back from any server that missed the removal |
| Under a run's id, reserved at the expiry | Two commits and a copy, and runs' numbers would skip |
| **Under an owner of its own from the start** | Chosen. Repair, backups and freeing work as for any owner, and an expiry is one commit |

A write returns after two copies, and the cluster's count of missing copies is never zero under load. So before an
expiry the leader reads that one summary, and asks each holder for a sound copy. The commit names the summary, and
checks the policy and the pin again.

**Backups** leave out what was deleted while they ran. That would have dropped a trace that only expired, with
its summary. So such a backup starts over, and expiries are gathered to one moment a day, so that it can end.

**Age counts from the upload,** and not from `recorded_at`, or an old archive would expire as it came in.

**A quota refuses only new traces.** Refusing chunks or the seal would be exact, but an open trace may be a running job's
only record, and the catalogue does not know its size. So a user can pass the quota by the traces that they have open.

`6m` is refused, since it reads as minutes where months may be meant, and the mistake could not be undone.
