# Fewer passes in the general path, and warm-ups that see through a stall

**Problem.** A window that is matched in full took about 1,500 instructions an event on real programs, and the aim was
70 ns, or 25 on loops. The [earlier rounds](graph-build-speed.md) found the profile flat. On the full hour of `split`,
69 of 149 s also went to matching a dozen tasks again.

Times are CPU time of the matching pass alone, on one thread, with two to four runnable threads a core. Both sides of a comparison
ran at once on one CPU. Instructions are callgrind's, without `memset` and `memcpy`.

## The result

| Trace | Before, ns an event | After | Windows from templates |
|---|---|---|---|
| `ocean`, 4,096 ranks | 32, 24, 41 | 25, 18, 32 | nearly all |
| `split` | 37, 34, 36 | 27, 27, 29 | nearly all |
| `solver` | 44, 36, 51 | 34, 27, 36 | nearly all |
| `hotspot` | 194, 164, 191 | 155, 143, 171 | half |
| `coupled`, 8,192 ranks | 186, 159, 195 | 151, 138, 173 | none |
| Irregular partners, 4,096 ranks | 389, 288, 374 | 339, 238, 277 | none |
| OpenFOAM, 6 ranks | 143, 143, 196 | 112, 113, 142 | none |
| CP2K | 186, 163, 176 | 154, 132, 145 | none |
| Meep | 140, 147, 146 | 124, 122, 133 | none |

That is 1.1 to 1.4 times as fast, where 2 to 3 were needed. LAMMPS went from 1,491 instructions an event to 1,069, and `coupled`
from 1,186 to 953. The tiles are the same, byte for byte: on these traces, and on 3,200 builds of 200 of the judge's programs and 600
senseless ones, at four sizes of window and with coarse timers. Of those, 888 were refused, with the same words.

## Two designs

| Design | LAMMPS, instructions | Verdict |
|---|---|---|
| One fused loop for each stage: deal, join and index at once; check, anchor and number at once | 1,391 with the leaner calls and encoder | Lost |
| Short loops that each do one thing, in functions of their own | 1,069 | Chosen |

The wrong guess was that passes cost by their number. A fused loop keeps twenty values alive, so it runs from the stack: dealing took
about 135 to 165 instructions an event fused, and 80 to 110 as four loops. Stores with no branch lost too where a branch is nearly always
predicted, as for gaps, which real recordings hardly have.

| Change | Gain, in instructions an event of LAMMPS, by source line |
|---|---|
| Dealing in short loops. Each half learns its call from a running maximum of marks | 55 |
| Packs written by a vector kernel from gathered values | 90. Left to the compiler, the least and greatest of 16 lanes became a chain of branches |
| With up to 64 ranks, levels are found by letting ranks go on in turn, before the search; waits are listed without pushes | 54 |
| Items of a span apart from its waits | 30 |
| Posts and actions numbered in two loops | 20 |

Not measured by themselves: a call takes 24 bytes for 48; plain collectives skip the general wait; a suspect is sought among the last 48
calls before its rank is indexed; a template takes its rules from the tile, and reads its times once.

Windows of a quarter the size, which fit the second cache, were 6 to 11% slower on OpenFOAM and Meep.

## What is left

Of the 1,069, anchoring has about 150, items and rows 230, pieces and packs 220, levels 70, dealing and linking 130, and numbering 60.
No function has over 40. With 32,768 ranks memory binds instead: a half fills a line of the cache, and linking across groups alone takes a tenth.

A plan for each turn of a loop was not built. OpenFOAM has a wait every four events, so a plan for the stretch between two waits saves
little, and hidden waits change the levels of anything longer. `coupled` still has no templates, since its windows end at other calls each time.

Detail on demand was not built either. It would take `ocean` from 2.7 bytes an event to 1.1, but a tile's detail needs a chunk of each of its ranks, from
other servers. Real programs would gain nothing: their detail is under 0.2 bytes, and their programs alone are 2.4 to 3.7.

## Warm-ups in a stall

`split` sends with blocking calls. A message to a rank that the stall holds up is closed at once, and stays undelivered for as many
windows as the stall takes to cross the grid. A warm-up could not know of it, so the task was done again from 12 windows back, and then from 72.

| Option | Verdict |
|---|---|
| Hand the true state from task to task | A dozen tasks in a row |
| Go back to where the stall began, at the first try | As many windows as the stall lasts, and their slices may be spent |
| A rank that sleeps lists its last messages in its slice. Its receives say which come next, and its sends supply those | Chosen |

A rank first counted as asleep only if it started no call in a window. That changed nothing at 4,096 ranks: windows hold equal numbers of
calls, so one of them spans most of the stall, and ranks fall asleep early in the one before. It now takes fewer than 32 calls, on a rank that usually makes many more.

An old send is also kept if it started after the last call in which its receiver closed a half that the warm-up does not know. That seemed to let one window
of warm-up do for two, but short traces with a stall take longer warm-ups by themselves. Forced to one, five to seven tasks of `split` were done again, so the least stays two.

With every window a task of its own, stalls of 3 to 300 ms on 4,096 to 16,384 ranks need no second try, and nor do tasks of three windows on 65,536. Before, two to four tasks of four windows did. On [the full hour](full-hour.md) the second tries came back, and took longer than before.
