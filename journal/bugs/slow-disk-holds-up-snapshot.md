# One slow disk silenced a server, and held up a long job's snapshot

This is the store's half of bad-disk-stalls-work.

**Found by** a tester (a model) that had not written the code.

**How it showed.** With 8 ms a read on one of five servers, a snapshot took 20 to 34 s. That server answered nothing for up to 28 s, not even `/healthz`.

**Cause.** A listing read the spilled pages of the index on the threads that serve sockets, under the index's lock. And a snapshot needed a listing from every source.

**Fix.**
- Listings, offers, witnesses and claims of an owner with spilled pages run on threads that may block.
- They copy the slots out, and read the pages with no lock held. Otherwise one waiting writer would stop every reader of the index.
- A source that has not listed a piece in a second is left out, if a new inventory proves that the others have all that was acknowledged. The piece is then listed again. Beside a server that is in doubt, there is no such proof, and the slow one is waited for.

**Cost.** The tester's snapshot takes 6 s, on an unoptimised build and a busy machine, and `/healthz` always answers. Each batch that meets the slow source loses a second and asks for one more inventory.

**What is left.** Changing a spilled page still reads it under the index's lock, as when a record is handed over or found damaged.

**Test.** `long_jobs::a_snapshot_goes_around_a_holder_whose_spilled_index_is_slow`.
