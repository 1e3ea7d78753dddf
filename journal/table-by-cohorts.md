# Making the loss table by bands and cohorts

## The problem

On [300 machines](main-job-on-300-machines.md) the hour's table took 31 s for about 2 s of reading, and that of slower halos 4 s for 0.5.
A what-if and its first `why` should take 2 to 4 s together. Reading the code, and then timing each pass on ten local servers, showed five causes:

1. Each share's outcome had a line for every rank, and a team's leader merged 34 of them on one core. The asked server also took every rank's level in every epoch.
2. Levels and delays each read all tiles again, by epochs. An epoch lies on several servers, so most tiles crossed the network, twice.
3. The census of the first epoch went by shards, on that epoch's few holders, and sent a profile of every rank. On ten servers it took longer than any other pass.
4. Every server fetched the run's manifest, which no pass reads. For a `--mend` it also fetched the recording's whole table, for each share.
5. The build had no link-time optimisation. A profile of an incremental build without it shows calls of `Zip::new` inside the vector loops.

My first guess was the first cause alone.

## The roofline

A server has 137 million events, or 17 million cells. The simulation's kernel reads those in 1.9 ns each, and no exact table can do with less than one reading.
A median needs all ranks of a step, and a level all steps of a rank, so something must cross the network once. Cells are the least that can: about 3 bytes each.

## The design

A *band* is all ranks in a few steps. It is read once, where its tiles lie, shard by shard. Its cells go into histograms while they are in the processor's cache, and
then stay there packed. A *cohort* is a few bundles in all steps. Its server fetches its cells from every band, and so has all that its ranks' sums, levels and delays need.
The scatter is a median over all ranks, so cohorts take two passes, and keep their cells in between. Sums stay packed all the way into the stored table.

Cells that do not come are read from the tiles again, for that cohort's shards alone. So a lost server or a full cache costs time, and no pass fails for it.

| Processor seconds for the first `why`, on 573 million events of `ocean` and ten servers | Slower halos | Slower compute | A delay in the first epoch |
|---|---|---|---|
| Bands and cohorts, with the census, in a build that inlined little | 3.5 to 7 | 17 to 25 | 16.6 |
| A what-if takes the recording's peers and unchanged calls; a better build | 3.1 to 4.7 | 4.5 to 6.8 | 11.5 |
| Masks by one instruction; only figures that change are packed | 2.3 to 2.7 | 3.2 to 3.6 | 10.1 |
| The census goes by windows and sends only counts; a delay keeps the peers | 1.7 to 2.0 | 2.8 to 3.3 | 3.1 |

These are one to five tries each, at a load of three to five times the cores. About 0.3 s of each is the `why` itself. Changes in one row were not measured apart.

## The first try on 300 machines was worse

Each server fetched from every other. The first `why` after slower halos took 5.6 to 9.9 s, where the merge had taken 4.2, and after other what-ifs 7.7 to 10.7.
The recording's table took 19 to 24 s. I had guessed 200 MB/s for a core, and nothing for a peer. `RIPPLECAST_LOG=table=debug` showed:

| Pass | Seconds | Why |
|---|---|---|
| Medians | 1.7 to 2.0 | The median server ended after 0.8. Each fetched its neighbour's first window, and some shares took 1 s in place of 0.2, probably for tiles from afar |
| Fetching 8 MB of cells | 0.9 for the median server, up to 2.8 | 295 peers, each also pinged. Some then passed for silent, and their bands were read again |
| Fetching 33 MB | 1.9, up to 3.8 | So a byte in and a byte out take about 40 ns |
| Delays | 0.5 | |

After 1.5 s the question was also hedged, and the second server asked for shares again. So:

- `why` and `stalls` read no rank's sums in calls. If the medians show that slower calls have no entry, they take one pass and no cell moves. `diagnose` makes the sums when it is asked.
- The recording's cells stay with their cohorts. A what-if fetches only those whose tiles it changes.
- Among over 32 holders, those come as differences from the recording's. That costs a second reading.
- There they also go through a square of teams, so a server has about 34 peers of 295.
- A band leaves out its last window if the recording shows that its columns have nothing there. Bands wait four times as long before they go to a server without their tiles.
- A question that may have to make a large table is not hedged. It still goes elsewhere if its server falls silent.

## Other patterns, and work that nobody waits for

We blamed a slow first minute on the summary and on spare tiles. The logs showed a second benchmark client. Later logs, with one client, showed these:

| Seen on 300 machines | Change |
|---|---|
| Three to five servers made the recording's table at once | Questions wait for the one that is asked for it at publication |
| Slower calls on `hotspot` took 33 s, in three readings: two shortcuts failed in turn | The recording says which shortcut can work. On 40 local servers it now reads once: 3.8 processor seconds, against 6.7 |
| The median server read its bands in 1.5 to 5 s, and the last in 5 to 13. The late ones ran several shares at once, probably without their tiles | A share goes to a server without its tiles only after 100 ns an event. A holder of some shards is no second holder |
| A step of `solver` is most of one server's events, so most bands span two holders | Each holder reads its own windows, and sends their cells (*fringes*) |
| A watched job's what-ifs had no recorded cells to differ from | The first lull brings them to the cohorts. They are also kept on disk |
| The summary began 2 s after the last run, and then went on beside later ones | It breaks off when a job comes. Spare copies wait for a lull too |

With one maker and lulls alone, on other machines, the first `why` took 7.7 and 8.9 s, so the 6.9 s were not improved. Fetching and summing cells took 3.9 and 4.7 of them.
Fringes show no gain on 40 local servers, where tiles move almost for free: a `why` takes as much processor time as its run, with them and without. They were built for the 40 ns a byte of a real network.
Their first form lost what the fringes showed about closing phases, and so gave one wrong table in 48 random jobs. The mended one equalled the plain table on 312.

## Rejected

- **Scaling the recording's medians,** with no reading. Bounds can prove that slower halos have no entry, but an answer may state the median step's work, which would be off by the rounding.
- **Cohorts within one epoch,** on its few holders. They have few peers, but I estimate 80 MB of sums and levels at the asked server.
- **The census on all servers, by shards.** It took 3.9 s on the hour, since five servers had to send all its tiles.

## Left

- Every what-if still reads all tiles and judges all cells, even if it changes one. Unchanged bands could keep the recording's medians.
- `diagnose` of a what-if prices single events wherever a cut meets another change. After `--balance` on 63 million events of `hotspot` it took 53 processor seconds, against 3 as recorded.
- The server in the middle could judge its team's epochs, and pass on only their sums.
- A snapshot reads only its new bands and the first epoch, but judges all cells, since a level is of the whole run.
