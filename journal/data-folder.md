# Accidents to a data folder

A home usually lies in a user's NFS or Lustre directory, under a quota, and is reached from several login
nodes. An audit lost a trace to two hosts at once, emptied a catalogue by removing one file, and hung every
command with a full disk or one flipped bit.

## Two hosts

| Option | Why not |
|---|---|
| `flock` | Such file systems are often mounted with locks that hold on one host only |
| Refuse while a file names another host | After a kill, or a batch job's end, somebody must remove it by hand, and may do so wrongly |
| A lease that expires | A holder that was only suspended wakes, and appends to a log that has been replaced |
| A lease, and a check after each write | Chosen |

The check comes after the fsync and before the confirmation. A taker removes the old claim before it
reads anything. So a write whose check passed was durable before the taker began to read. Checking before
the write proves nothing, since the holder can be suspended between the two. Renames and removals can only
be checked before, which leaves a gap of one system call; it needs a suspension of 10 s in just that place.
It costs one `open` for each fsync. This was tested with separate lock files and host names on one
machine, and not on a real NFS or Lustre server.

## A full disk

Even a question writes, since the server joins and rewrites its log when it starts. A read-only mode would
answer, but not delete, and deleting is the cure. So space is set aside in a file, given up when a write to
the catalogue fails, and taken back after it. Giving it up for good served one command only: the test
fills the disk again before each. Inodes run out in the same way, so five empty files are kept too. Those
leaked at first, because files freed at a stop were not taken back.

A refused write used to evict every tile first. On a disk that others had filled, that freed too little
and left no room to make the tiles again. Eviction is now skipped where it cannot help.

On a cluster a job waits for room, since an operator may add it. In a home the one who waits is the one
who must act, so the command fails and the job stays queued.

## Lost and damaged files

Without its identity file a server took itself for new, cleared its log, and gave the ids of its packs to
other traces. The rule now is that a folder with data never founds a cluster. The only voter of a log can
recognise itself in it, and does. A test removes, cuts short and flips each file of a home in turn.

An export that fails after its first byte can only break the connection, which a client takes for a dead
server. HTTP trailers would carry the cause, but few clients read them. Instead the server keeps the cause
for 10 s and gives it to the retry, and the client asks the same server first.
