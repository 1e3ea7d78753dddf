# Snapshots of a running job

## The problem

An open trace answered nothing, so the owner of an eight-hour job could ask only after its end. Every answer has to come from one completed
run, so a snapshot had to be an ordinary trace: sealed, built and run.

## Where its manifests go

| Option | Why not, or why |
|---|---|
| Seal a prefix under the open trace, and derive a trace from that seal | A group of records only grows. A watched job has a snapshot every 10 s, each listing every chunk so far at 20 bytes. By calculation, eight hours leave 170 MB of manifests a rank |
| Store only each rank's count of chunks, and list the holders at each read | Readers would no longer reach every chunk through hashes, and a backup could not tell what is lost |
| **Enter it in the catalogue first, then seal it under its own id** | Its manifests go when it does. The chunks cannot be freed between the listing and the commit, and the loop that seals abandoned uploads finishes it after a crash |

Temporary snapshots leave no tombstone for their names: 100 watched jobs would fill that filter in four hours.

## Where it ends

The first idea was to treat it as a killed job, and trim all ranks to the lowest finished step. That is right for one group of ranks. It is wrong for a
coupled job whose models count different steps, and for ranks without steps. So the common step is tried first, and kept if all ranks then end within
two steps of each other. Otherwise each step group ends near one time.

Ranks may mark a step on different sides of a message. In a job of two ranks built for that, a wait of 9 ms in the last step lost its send and became
a slow transfer. A rank now goes on to the sends that it owes, and that remnant counts as shut-down. [Large sends and collectives](bugs/snapshot-end-unlinks-calls.md) followed.

A rank that has sent nothing refuses the snapshot. Keeping it as missing would turn all waiting for it into fixed costs, which look like slow transfers.

## Jobs without step marks

The step finder ends a step with the mark that a rank made last. Ranks that are cut off at different places therefore choose different marks.
On LAMMPS with 8 ranks, cut at 40 to 50%, that gave two step groups and 8 unmatched messages.

1. Reading all ranks only up to their last common collective, or else a time when the slowest was computing, mended that in all 12 cuts of two LAMMPS traces.
   The loop that is found there is followed on, so the snapshot is not as old as that collective.
2. That still failed on a live LAMMPS job that minimises and then runs dynamics: 3 of 9 snapshots had unmatched messages, and one ended 8 s early,
   where its loop had stopped. Ranks that are aligned at a collective are now treated as a finished job's, which asks for equal counts. If the steps
   still end unevenly, or long ago, the snapshot ends at the collective. Then 0 of 13 had unmatched messages.

What is left is the finder's own weakness. In that job it counted 11 to 36 rounds during the minimisation, twice in two groups, and 8,522 once the dynamics prevailed.
