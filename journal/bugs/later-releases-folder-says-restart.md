# A folder of a later release was refused with the wrong cure

**How it showed.** On a home that 0.7.0 had opened, 0.6.0 printed an error of Raft's that ended in "restart this server". By reading, 0.7.0 would have done the same after the next release, or would have advised emptying the folder, or waited for ever.

**Cause.** The later form was met only while the log was replayed, after the store had been opened and the log written again. If the later release had only joined, the log was readable, and the refusal of this release's join was retried.

**Fix.** `LaterRelease::check` looks through the log before the store is opened. A lone server also ends once its catalogue has a later protocol. Both say to use that release.

**Tests.** `a_log_with_a_later_releases_…` in `crates/control`, and `a_home_that_a_later_release_has_only_opened_…` in `crates/server`.

**Cost.** A start reads the log once more.
