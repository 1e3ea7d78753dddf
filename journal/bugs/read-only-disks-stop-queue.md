# Two read-only disks stopped every small run

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Runs with a blob on two read-only holders retried for ever, and kept their slots.

**Cause, fix and test.** Those of [a failed disk that stayed a holder](failed-disk-stays-a-holder.md): such servers now count as down, so the blob gets other holders.
