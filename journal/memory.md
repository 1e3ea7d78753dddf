# Keeping jobs within a server's memory

Three servers with `--memory 384MiB`, killed above 512 MiB and restarted, died 28 times in 45 s on an
`ocean` of 65,536 ranks, and would have gone on.

## Refuse, shrink or stop

| Option | Outcome |
|---|---|
| Smaller windows on small servers | Rejected: the graph, and tiles rebuilt later elsewhere, would depend on the server |
| Watch the process and stop the job | Rejected: a window's build cannot be interrupted, and the process also holds questions, caches and the allocator's spare pages, so the wrong job would be stopped |
| Estimate from the survey, and refuse | Chosen. The same build was refused after 8.5 s on a busy machine, with a peak of 191 MiB and no death |

The estimate is 64 bytes for each unit of a window's weight and 1 KiB a rank, beside 128 MiB for the
server. The first guess, 60 bytes and 96 MiB, was a little low: with it, five patterns of 16,384 to 24,000
ranks peaked at 334 to 416 MiB in their builds under `--memory 384MiB`, and 65,536 ranks at 769 MiB under
768. None passed the cap.

After several runs and a question, a server with `--memory 384MiB` still peaked far above it. The guess
was that the three kinds of work add up. Most of it was memory that the allocator kept:

| Peak MiB, `ocean` of 22,000 ranks | Build | 64 seeds | 8 seeds, model costs | Then `waits` |
|---|---|---|---|---|
| As it was | 401 | 384 | 858 | 914 |
| No huge pages | 307 | 215 | 426 | 519 |
| Freed memory given back at once | 360 | 192 | 447 | 536 |
| Both | 277 | 114 | 192 | 272 |

Both took about a tenth longer on a busy machine, so only servers with under 1 GiB use them. With both,
65,536 ranks under `--memory 768MiB` peaked at 712 MiB in the build, and at 879 MiB in an export.

## One budget

One budget for builds, runs and questions together was rejected at first. A question that holds its memory
may need a tile rebuilt, and a run's members wait for each other, so both could deadlock on it. But apart,
they added up. So there is one now, with two exceptions that break those cycles: a rebuild reserves nothing,
and a run waits for builds and questions but never for another run. The export's excess was the cache of
earlier questions, which no estimate counted. It now goes when half of the room is taken.

Peak resident MiB of the largest of three servers with two threads, on `ocean` of 65,536 ranks and 10 steps:

| `--memory 920MiB` | Build | Jitter | Model costs, one partition | `why` | `waits` of 6 steps | Parquet of 3 steps | Export, `why`, `waits`, a run and a build at once |
|---|---|---|---|---|---|---|---|
| Apart | 782 | 156 | 449 | 507 | 732 | 1,052 | 1,581 |
| Together | 772 | 152 | 448 | 447 | 707 | 831 | 825 |

The same mix peaked at 1,269 MiB under `--memory 1GiB` and at 2,100 under 2 GiB, from the allocator's spare pages.
Handing out only two thirds of the room did not help (2,286), since those pages are left by earlier work. So the
thrifty settings now apply below 2.5 GiB, which brought the first to 897.

With `--memory 384MiB` that build is refused at a peak of 130 MiB. Given the graph, such servers ran jitter
in 77 MiB and 16 seeds in 110, and refused questions and exports. Model costs took 156 MiB on three servers,
but 372 on one, where any run may end up after faults. So a run must now fit in one server.

## What no reservation counted

After the full `split`, one of 300 servers had passed its `--memory` of 2,989 MiB by 2%. Three steps of that trace on three
one-thread servers came close, at 2,918 MiB. We had suspected the slabs' size or the build's parked state. The build peaked at
1,444 MiB and its parked state keeps its reservation. The excess was four things that add up:

| Not counted | About |
|---|---|
| The allocator's spare pages after a `why`. Its delay is no timer: an idle process never gives them back | 600 MiB |
| Caches and kept workspaces, which went only once *reservations* passed half of the room | 400 to 900 MiB |
| An unpacker's open window and read-ahead tiles, for up to four slabs at once on one core | 100 MiB each |
| Slabs of a run that began alone, beside those of later runs | A sixth of the room and more |

Adding an estimate for each cache would have missed the first, and the next one that somebody adds. So the server now looks at its
resident size, when work begins and every 25 ms while any goes on. Unpacking is reserved, and ahead of need it waits for spare room.

| Peak MiB of the largest server, in this order | `1GiB`: before | After | `2989MiB`: before | After |
|---|---|---|---|---|
| Jitter | 694 | 657 | 1,128 | 984 |
| `why` | 1,287 | 1,084 | 2,080 | 2,182 |
| Three seeds | 1,344 | 1,117 | 2,736 | 2,179 |
| Slower halos | 1,313 | 1,023 | 2,546 | 1,931 |
| Three runs at once | 1,430 | 1,069 | 2,852 | 2,084 |

Without the `why`, the same runs and four at once stayed under 830 MiB of 1 GiB. A `why` at this size takes about 880 MiB by
itself, and leaves 200 that we could not give back or find. We suspect pages that idle threads own.

## When the estimate is wrong

A count of attempts cannot tell a job that kills servers from servers that are killed, and the second must
never fail a job. It also misses a worker's death, which ends no attempt. So a server keeps a note of the
jobs that are going and its resident size, and reports it after a death.

The first rule counted a death heavily only above `--memory`. With `--memory 8GiB` under a cap of 512 MiB
that nobody had told the servers of, they died 18 times in 45 s and the build went on. A process that is
killed for its size is always at its peak and growing, and dies at the same size each time. With that as a
second sign, the build failed with its cause after 9 deaths, in 31 s.

That sign was too wide at first. The fault harness killed servers four times during one build, when they
held about 320 of 1,024 MiB, and the build failed: like servers at like work are often of one size. Now
the deaths must follow each other with none of another kind between, among those that died together too.

Servers that die together count once, or one power loss would fail every job. Blaming the largest job
would fail an innocent one whenever a small one is the killer, so suspects run one at a time.

## Exports

Eight clients that read nothing held all places for two minutes. Spooling their files would trade memory
for unbounded disk, and a short limit for all would break `export | less`. A reader now loses its place
after 3 s only if someone is waiting for it.
