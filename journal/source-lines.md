# Naming the source line

Stalls in `dynamics` and `physics` both read "in before sum", since both end in one wrapper.

## Where paths are kept

| Option | Why not |
|---|---|
| A region for each path | It renames regions that scenarios select, and splits the loss table's columns and the loops' patterns |
| A path for every event | A look-up at every call, and a column that every build must decompress |
| **A list in the chunk, for long events** | Chosen. The graph is unchanged, and answers already read the few chunks that they name |

Spelling paths out in each chunk would outweigh a slow job's 5 s of events, so each is spelt once a rank and then named by that event's number.
The call before a long block was at first missing in some runs: a save by the clock tends to fall just before a long block. So a saved chunk lists its last event.

A finding spans many blocks, and its longest need not be the one that grew: in the test it is the 30 ms beside a block that went from 2 to 20. So time is summed by
path for the rank and for its reference, and the answer is what the paths that grew have in common.

## Caching

A cache by call site is wrong for the very case at hand, and adding the stack's depth does not mend it, since two callers may have frames of one size. The cache
keeps where each return address lay, and a hit checks those words. Stacks outside the thread's own, as of coroutines, are not unwound.

Python's frames need the interpreter's lock. Taking it before the call could deadlock a program that would not have. After the call, mpi4py takes it anyway.

## Samples

A signal ends a `usleep` early, and `ptrace` stops the thread and keeps debuggers out. Neither is used. A blocked thread's place is in `/proc`. For a running one, a software
timer of `perf_event_open` is fired once for each sample, and only in blocks that have lasted 40 ms. The agent unwinds the copy, and keeps the frames on which most of the time agrees.
`/proc` does not give `rbp`, so a blocked stack is cut short at a frame that needs it unless a callee has saved it.

## Memory

`addr2line`'s loader parses every unit's headers at once. For a C++ program of 1,200 files and 112 MB, each agent then held 90 MB: 11 GB on a node of 128 ranks, all of it
charged to the job. Now the agent notes only each unit's addresses, and gives `addr2line` the one unit that it needs. An agent holds 11 MB in all, and has used 0.1 s.
A unit that refers to others, as after link-time optimisation, cannot be read alone, so it gives lines and the symbol table gives functions.
