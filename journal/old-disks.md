# Voters that return with an old or empty disk

## The problem

Raft assumes that a voter keeps what it confirmed. Take voters A, B and C, and an entry that only A
and C hold. A returns with last week's copy of its disk, B lags, and C is down. A and B are a
majority, elect one of themselves, and the entry is gone without an error. Nothing on A's disk says
that it is old, and a restart after a power loss looks exactly the same to A.

An empty disk is the easy half. A server's id is made with its data folder, so a wiped server is a
stranger to Raft, and gets a vote only after it has the log.

## Options for an old disk

Only the last was built. The others were rejected on the arguments given.

| Option | Why not |
|---|---|
| Tell a copy by its inode or creation time | A snapshot of the block device keeps both. |
| Keep a high-water mark outside the folder | It is lost or restored with the machine. |
| A new Raft id at every start | After a whole-cluster power loss no old id is left to admit the new ones. |
| Vote only after a leader has sent the log | The same: with everyone restarted, there is no leader. |
| Ask the peers first | Chosen. |

After every restart a voter asks the others for their vote, last entry and membership, until every
majority contains one that has answered: 2 of the other 2, 2 of 3, or 3 of 4. It takes the highest
vote as its own. The longest log becomes its *floor*, and it neither gives nor asks for a vote on
behalf of a shorter one. Peers answer from their disks without running Raft, so a whole cluster can
do this at once.

The price is availability. Of three voters, with one dead, a second that restarts must wait for the
dead one, because that case cannot be told from the one above. So the log goes on four voters when
there are four machines, against the habit of odd numbers: four bear no more failures than three, but
they get through a power loss that also destroys a machine. `--take-over` is the way out by hand.

One window stays open. A vote or an acknowledgement that is still in flight to a paused peer, while
its sender is stopped, rolled back and restarted, is seen only if that peer is among those that
answer. With three voters it always is. Recovery waits 200 ms for stragglers to narrow this.

A damaged log is treated as an old one, cut at the damage. A sole voter has nobody to ask, and one
copy of a last record cannot tell a flipped bit from a torn write. So each record is written twice in
the same write.

## The first server

`serve` without `--join` must found a cluster, and the same command line comes back on a wiped disk.
A marker outside the data folder would stop anyone from starting afresh by deleting that folder.
Instead the cluster claims its own: whoever finds a stranger at a member's address greets it with a
hash of that member's machine and folder. An empty server listens 2 s for this before it founds
anything. If it was cut off and has founded a cluster, it gives that up when claimed, which loses
nothing because one machine takes no uploads. The hash keeps an unrelated server on a reused port
from being claimed.

## What the simulation found

- I expected a wiped peer to matter only while its successor was still empty. But a successor can
  catch up and not yet have the vote. If a second of three voters restarted just then, it waited for
  ever for the wiped one: 1 of 400 seeds. A successor now answers for its predecessor until it has
  seen the seat change hands.
- That rule trusted the successor's catalogue, which can itself be an old copy: 2 of 1,000 seeds.
  It counts only once the successor has caught up.

- The fault harness later wiped a voter, and moved all three servers to each other's addresses before
  it had rejoined. Answers were matched to voters by address, so one survivor waited for ever. The other
  had moved to the wiped voter's address, asked itself, and counted the answer: with an old disk that
  loses a confirmed entry, as a directed test then showed. Answers are now matched by id, or by place for a
  successor. Containers on one host can share a place, so a server that has had an answer from a voter
  with its own place remembers that it is no successor.
- With that fault in the simulation, 4 of 2,000 seeds wedged in another way. A new leader still counted
  the wiped voter as up, took a live one for replaced, and changed to two voters of which one was gone. A
  change now begins only once a majority of the new voters has answered.
- In 1 of 2,000, a successor had forgotten the voter that was waiting to hear from it. A server without a
  catalogue now keeps every voter that it is told of.
- In 1 of 4,800, the successor had joined and so greeted nobody, while the voter that the change of seats
  needed restarted and could not find it. Voters now name the successors that their catalogues list.

Before those two, 10,000 seeds of 12 faults passed. The checks do fail when a safeguard is removed. The patches
are in `paths/`, against commit 6e55b95:

| Patch | Seeds of 200 that fail | Directed tests that fail |
|---|---|---|
| `control-without-fsync.patch` | 34 | 0 |
| `control-without-fence.patch` | 21 | 1 |
| `control-without-recovery.patch` | 4 | 2 |
| `control-without-floor.patch` | 2 | 2 |

Random faults rarely line up an old disk with a lagging voter, which is why the directed tests exist.
The simulation loses one disk at a time, and its jobs are stand-ins that sleep, save and finish. It
models a pause as a cut, so a paused server's timers go on.
