# A large catalogue made a restart a storm

**Found by** a tester of recovery (a model) that had not written the code.

**How it showed.** With a catalogue of 90 MB on a shared link of 1 Gbit/s, 5 of 14 servers became ready, and the voters took
twice `--memory`.

**Cause.** The leader encoded a copy for each caller and queued them all before its heartbeats. Callers gave up after 8 s,
and asked again.

**Fix.** A catalogue over 256 KiB is fetched in pieces of that size, cut from one shared copy. A fetch goes on when the call
that needed it gives up. No frame limits the catalogue any more.

**Test.** `reach::a_large_catalogue_is_sent_once_...` in `crates/control`, which fails if it is sent whole.

**Cost.** One round trip for each piece.
