# The store's seeds 1733 and 5048

Both failed before 3cde9350 fixed the order in which tasks wake, and passed afterwards, so they might have hidden a loss. Neither does. One showed a real bug, which was still there.

A seed's faults change with the code. Both pass at 36d9f104, the parent of that commit, in 100 runs each, and at bb0d05c6 and 3d0f844c in 15.
They fail at 2d5ac37f, in `the_same_holds_where_indexes_are_unloaded`, because the count of missing copies does not reach zero in two minutes.

| Seed | Failed | What the count said | Cause |
|---|---|---|---|
| 1733 | 15 of 15 | It was complete, yet one server stayed in doubt | A bug of the store |
| 5048 | 11 of 15 | A server's unreadable pack may have the only copy of something | The simulation's stand-in for the catalogue |

## 1733: a doubt that never ended

A count tells a server to end any doubt that is as old as the one which it reported. The server reported the age of its latest damaged record.
If it missed a pack after that, it also had a younger doubt, and so refused. Damage to the only copy of what a failed upload left is never mended, so this went on for good.
The cluster then stays unhealthy until that server restarts, and a drain of it never ends.

With the time limit taken out, the seed passed every later check of the disks and of reads, so nothing was lost.
The server now reports its youngest doubt. With that change alone, the seed passes 15 of 15 runs at 2d5ac37f.
`unloading::a_count_ends_a_doubt_in_which_a_lost_pack_…` sets the scene without a seed. The fix adds no work.

## 5048: a change that was never announced

The stand-in cleared its list of lost machines after a repair, and told no server. They rightly went on taking the next fault for a second one.
In the 12 of 15 runs that stuck, announcing the membership then brought the count to zero, and all later checks passed. 3cde9350 had mended just that.

## More seeds

Seeds 1000 to 5999 pass in each of the four simulations, with the fix.

    RIPPLECAST_SEED=1000 RIPPLECAST_SEEDS=5000 cargo test -p ripplecast-store simulation
