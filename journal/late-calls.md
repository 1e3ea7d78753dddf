# Calls that arrive late

A client opened an upload on a paused server and moved on. The trace was built and deleted, the server woke,
and an empty trace of that name appeared. Any change that names something by a reusable name can do the like.
A late `DELETE` without `id` took a newer trace, a late revocation a newer token, and a late `forget` could give
up a server that had come back and gone down again.

| Option | Outcome |
|---|---|
| A key for each call, as submits have | Rejected. Ranks that join an open upload make no entry in the log, so their keys would not be on record, and recording 65,536 would put ranks into Raft. Released clients send none |
| A deadline in each call | Rejected. It needs the clocks of clients and servers to agree, and a delete can come within any deadline |
| Refusing a name for a while after its deletion | Rejected. Deleting and importing again is common, and a pause has no bound |
| Dropping calls whose connection has closed | Not enough. The released client keeps an abandoned connection for 300 s |
| Dating each call by a version of the catalogue | Chosen |

A change carries a version that was reached before it was sent. It is refused if something that it could undo
happened later. A refusal is harmless, since a client that still waits gets the new version with it and sends the
call again, and an abandoned call is never sent again. Events are hashed into 4,096 slots, so the record is
bounded and forgets nothing.

For clients that send no version, the server finds one. Taking its own from a second ago would refuse a script
that deletes and at once imports. So it does that only after it has been paused, for 20 ticks of its own.
A delay in the network is then invisible, and cannot be told from a new call by any means.

A revocation checks only for a later revocation, and not for later tokens. Otherwise a user who keeps making
upload tokens could hold it off.

`ripplecast-faults direct late` sends five such calls to a paused server without a version, and to another as the
Rust client would over a slow link. Before this change, two deleted traces came back and a newer one was deleted.

## Calls with no version

A plain `DELETE /v1/traces/t` that a proxy held up still took a newer trace.

| Option | Outcome |
|---|---|
| Accept it if the name was never deleted | Unsafe. A script clears a name, gets "not found" from its retry, and imports; the first call then takes that trace |
| Answer 307 to the URL with the id, which only a client that still waits follows | Rejected. `curl -f` exits 0 on it, having deleted nothing |
| Refuse it, and give the URL with the id | Chosen, and likewise for `forget` |

A refused revocation leaves a token alive, which is the worse failure. One with no version therefore counts
as sent at version 0, and stands if it is the user's first. Revocations got slots of their own for that: a
thousand servers' joins alone fill a fifth of the shared ones.

## A short pause

A server noticed its own pause by a tick that came over 1 s late. The fault test of late calls then failed once: the others had taken the paused server for down within a second,
so it gave the call that had lain unread the latest version, and a deleted run came back. A lower limit would refuse sound calls on every busy machine. Now a pause is also any time
for which the catalogue shows that this start was taken for down.
