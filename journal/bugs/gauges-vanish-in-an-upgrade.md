# Jobs' gauges vanish while servers run two releases (open)

**Found by** a tester (a model) that had not written the code. It came with the fix of [watch-gives-a-false-pace](watch-gives-a-false-pace.md).

**How it shows.** With one of three servers upgraded from 0.7.0, its `/metrics` lacks every job that an old server follows, with no error. The alerts on stuck and silent jobs then cannot fire.

**Cause.** The reply to `watch.gauges` got a third figure under the same name, and a reply that cannot be decoded counts as empty. It crosses releases, but is not among the pinned shapes.

**No fix has been tried yet.** Give the longer reply another name, keep the old one for servers of protocol 7, and pin both. It has no expected failure, since that needs 0.7.0's binary.
