# Late calls that revive something

**Found by** the project's own records, and shown on real processes by a tester of faults (a model) that had not written the
code.

**How it showed.** A late `POST /v1/uploads` with no `Ripplecast-Version` brought a deleted trace's name back. And a keyed
submit made its run again once 10,000 later runs had been deleted.

**Cause.** The first is byte for byte a new call, so no server can refuse it and still take plain HTTP. In the second, the
key was trusted alone, even if the call was dated.

**Fix.** Once keys begin to be forgotten, a keyed submit is checked against its date as any other. So a dated call revives
nothing.

**Left.** A call with no version still can: an upload's opening at any time, and a keyed submit after 10,000 deletions.
Neither destroys anything.

**Why no server can close it.** Let a client open `t`, delete it, and open `t` again on purpose. The server reads the same bytes
in the same order as when the last call is a late repeat of the first, and HTTP does not say when a call was sent. So it takes both
or refuses both, and refusing means that plain HTTP can never use a name twice. A key is told from a new one only while it is
remembered, and the catalogue, which every server holds in memory, cannot remember without bound.

**Test.** `late::tests::a_dated_submit_revives_no_run_...` in `crates/control`.

**Cost.** After 10,000 deletions, a submit that meets the deletion of one of its trace's runs is sent again.

## Closed

Refusing both is no longer "never twice": the refusal gives the version, and the same call with it stands. So the reply is true of the late call and of the new one.
An opening or a `restep` without a version is refused if its name was ever deleted, unless it only joins, and a keyed submit if its key has been forgotten.

| Option | Outcome |
|---|---|
| Count every undated call as sent at version 0 | Rejected. Events share 4,096 slots, so after some thousand traces most new names would be refused, and every undated drain |
| An exact set of deleted names | Rejected. It grows without bound, and is copied at each deletion |
| A Bloom filter of 128 KiB, one for names and one for keys | Chosen. A new name is refused by mistake once in 200 million after 10,000 deletions, and once in 150 after 100,000 (computed), and the same cure works |

A submit with no key still makes a run whenever it arrives: it asks for a new one, under a new name.

**Tests.** `late_calls::a_deleted_name_is_taken_again_only_…` in `crates/cli`, and `late::tests::a_late_submit_revives_no_run_…` in `crates/control`.
