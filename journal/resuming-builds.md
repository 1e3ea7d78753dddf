# A build's leader that has nothing to lose

**Problem.** A build that lost its leader lost up to 3.1 virtual seconds in `delays`, where the whole build takes one. The verdict took
2.1 to 2.3 s, since only a run's leader was judged quickly, and the new attempt then did every stage again. On a full hour that is a minute.

| Option | Outcome |
|---|---|
| The leader sends each stage's result to two standbys ([a patch](paths/build-checkpoints.patch)) | Not compiled. The one core that already binds would encode the whole survey and send it twice, in every build |
| Workers remember replies, and the new leader deals the same tasks to the same servers | Not built. Every task that had been taken over would be done again, on the server that was too slow for it |
| Workers remember replies, and the new leader asks who has done what | Chosen. Without a fault it costs an encoding on each worker, and two commits off the path |

The tasks must be the same in both attempts, so the first saves the list of servers that it deals to. There are two lists,
since tiles should not be placed on a server that was lost while the ranks were read. Holders of chunks are reckoned as if all
on the list were up, or the lost leader's absence would change every task's groups. A save counts as progress for a job that is suspected of
killing servers, so only the first attempt saves.

In seed 63 the new leader started 13 of 64 tasks in each reading stage, which were the lost server's. The worst build lost 1.7 s,
and 1.3 s apart from slow links. The quicker verdict and the recall were not measured apart.

From 32 servers on, the leader takes no tasks and holds no tiles. Its loss then loses no result, and its core is free.

## Left

- One server still orders a build's stages, and computes the recipe and the fit between them. A new leader computes those again.
- Under 32 servers, the windows that the lost leader had built are built again. If their slices were spent, every group is sliced again.
- A leader that is lost twice, first before the slicing has ended, costs the matching so far.
