# One cluster id, one history

## The problem

Up to 0.4.0 a server guessed whether it was new, wiped, copied, restored or on trial. Fourteen open bugs came from that, three of which lost data.
The journal of each ended alike: two situations gave a server the same disk, the same flags and the same silence, so whatever it did was wrong in one of them.
Every fix had added a guess, and several had caused the next bug.

The missing input is the operator's intent, and a flag on `serve` cannot carry it: the flag stays in the unit file, and is given again at the start that it was not meant for.
So intent is now a call that is made once, to running servers.

## What was built

- `cluster init` and `cluster recover` are the only ways to a cluster id. Each order names the start that was surveyed, so neither a restart nor a late message repeats one.
- The id is checked in the handshake, at both ends. A connection by address passes no check, and carries only three introductions: greeting, survey and order.
- A folder is *empty*, *own*, *copied* or *renamed*. The identity file holds its own inode and birth time, and the server's name.
- One rule, `startup::judge`, says when a restarted voter may vote. Its test enumerates all 9,330 cases of one to five voters against every majority.

## Options, and why these

**The mark of a copy.** A file that is written once misses `cp -a` over the folder, which keeps the inode, and `rsync`, which skips the unchanged file.
`ctime` catches the first, but `chown -R` would then make a whole cluster wait. So the identity is replaced at each start: an older copy's content never matches the newer inode.
That costs two syncs, beside the join. It misses a copy that is taken and put back over the same files within one start, which then counts as an old device.

**A copy keeps its id.** Giving every copy a new id would have needed no *suspect* state. But of two voters the other could then never have a majority again, and 0.4.0 caught up there by itself.

**A renamed folder keeps its id until it finds a cluster that works.** With a new id from its first moment, a cluster that was moved as a whole would have had only strangers with packs, and members that are needed for ever.
So `recover` binds the old id to the new name, and otherwise the server takes a new id and starts itself again. It calls only its `--join`, never the voters that it remembers, or a trial would join its original.

**One voter is allowed, but only until it restarts.** The plan was never to have one. Then `recover` on the last of three machines could not have shown the data without a second, and neither could `init` on a first host.
The danger is only the restart, where such a disk looks like a copy from before the peers came. So that start waits, and any second server gets a vote, even on the same machine.

**`recover` does not ask for the silent voters' names.** Naming them proves nothing that running the command does not. It reports them, and the new id and tokens make a mistake harmless to both sides.
Servers that were left out are not taken in by themselves, since a trial would then swallow the real cluster. That takes `cluster adopt`.

**Folders of earlier releases open as they are, also copies.** Only 0.4.0 noted anything that tells a copy, and the manual promised that a restore just starts.
So a trial of such a backup has the real cluster's id. Three things bound that: run numbers skip at every upgrade, an id that has been bound to one name is refused under another,
and the leaders' tags of 0.4.0 still show logs that have parted. What is gone is all that chose between two such logs. A voter that meets one now waits.

**The first token.** Deriving it from the cluster id would be simplest, but `access setup` prints it before any cluster exists, and scripts keep it. So the first cluster of an access folder takes that token, and each later one a salted one.
The servers note that in the folder. Two clusters that are founded from separate, untouched copies of a folder still share the first token.

**Mounts.** The catalogue notes where each name's file system was mounted, and refuses a folder on a mount above that. Comparing for equality would also refuse a machine that first ran bare and then got its volume.

**A dead voter is dropped only if the others could not restart beside it:** one of three, or the second of five. Dropping every dead voter would let a slow shutdown shrink five to two, after which one particular pair must return.
The cost: if the third was only paused or cut off, and a survivor dies before it has its vote back, the cluster waits for that survivor where it used to go on.

Measured on three real processes of a debug build, on a busy machine. With one dead for 6 s, a survivor answered 0.1 to 1.6 s after its restart, in 6 of 6 tries.
With the third paused for 7 s, a survivor was killed as it resumed: the cluster waited when the kill came at the same moment (1 try), and went on in all 7 tries at 0.05 to 1 s later.

**An old majority that was only cut off goes on.** It could stop on meeting one of its members in another cluster, but then a mistaken `recover`, or a trial in one server's folder, would stop the real cluster.
Only a voter that restarts waits for such a member. Tokens keep the clients apart, and a client tries its other addresses after a 401.

**It did not get smaller.** The change took 2,400 lines out of the servers and the command line and put 3,100 in, of which founding, recovery and adoption with their calls and commands are about 1,200.
What the catalogue does about stand-ins stays, since old logs must replay as they did.

## Why `allow_log_reversion` is safe here

Openraft's switch lets a follower come back with a shorter log, and its documentation warns that this can lose committed entries. That takes a voter which forgets an entry or a vote, and then helps to elect a leader without it.

1. A restarted voter takes no part until the voters that are silent or suspect, and itself if none is suspect, are no majority. So every majority that confirmed something has a whole log among those that answered.
2. It takes their highest vote, so it cannot vote twice in a term. Their longest log is its *floor*: it gives and asks no vote below that.
3. A silent peer may still count an acknowledgement that the disk has forgotten. So the others first move to a term beyond that peer's, by a *fence*, unless a majority has committed this start's join.
4. A voter whose log is gone altogether returns under a new id, and so does one that is adopted from another history of the same cluster.

This holds for any number of copies and empty disks that show it, or for one rolled-back device that does not. The switch then only lets the leader send again what the follower lacks.

A founder's log begins with `install_full_snapshot`, as openraft documents for a restore, and no entry is forged. The fence is still a vote of a leader that does not exist, sent as an empty heartbeat.

## Wrong guesses on the way

- An empty server without `--join` was claimed only by a call to its old address. After all addresses had changed, nobody called there. A greeting now lists the places of the caller's voters.
- One of 1,500 seeds of the control plane's simulation tripped an assertion in openraft. A deposed leader restarted, and got a snapshot over its conflicting tail. Openraft truncates from its last known commit, which after a restart was before a membership that it counts as committed. The log now reports that membership as committed.
- `recover` at first forgot the mounts of all that took part, as the operator's word. But a majority that is "lost" may only be unmounted, and would have gone on bare. It is now refused.
- Hosts get copies of the access folder, so noting the token only on the servers left the operator's folder unused, and the next cluster took the same token.
- A start refused any other start of itself, and that one ended. So a silent start that came back could end its successor, by answering an old greeting. Only the other servers decide that now. That was not what the failing test had met, though: a peer that had let the successor in refused it again, when an earlier knock at the old address was answered late.
- Two containers with one machine and path are told apart by a note in the identity. It was written only when the voters changed, which a newcomer that copies them from its first answer never sees.
