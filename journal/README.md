# The journal

Each page is one design decision: the problem, the options with their numbers, and what failed. A page tells how things stood when it was written. [ARCHITECTURE.md](../ARCHITECTURE.md) has today's design.

[bugs/](bugs) has a page for each bug, with its cause and its test; the [README](../README.md#known-issues) lists those that are open, with [more](more-open-bugs.md) that have no test yet. [paths/](paths) keeps the code of designs that lost.

## Start here

- [Where the time goes](where-the-time-goes.md)
- [Finding starts in rounds](finding-starts.md)
- [Slow servers, and the tiles that only they have](slow-servers.md)
- [A first answer sooner](first-answer.md)
- [The centre on 300 machines](centre-on-300-machines.md)
- [The contracted engine](contracted-engine.md)
- [One loss table with two references](loss-table.md)
- [A catalogue on a thousand servers, and finding the dead ones](control-plane.md)
- [Storing chunks: hashed placement and sets that only grow](chunk-storage.md)
- [Judging answers with random programs](judging-answers.md)
- [One seed runs the whole cluster](whole-cluster-simulation.md)

## Simulating a run

- [What we took from LogP and from Chandy-Misra-Bryant](sources.md)
- [Lookahead: a promise for each value, and mostly none at all](lookahead.md)
- [Going by timestamp on a contracted graph](going-by-timestamp.md)
- [Partitioning: by the graph, and shards that stay put](partitioning.md)
- [Rounds: segments in flight, and what to do without cuts](rounds.md)
- [A server owns whole segments](whole-segments.md)
- [Spreading a run over the cluster](crews.md)
- [Many runs at once, on machines of unlike speed](crowds.md)
- [Where a run's fixed time goes](a-runs-fixed-time.md)
- [Runs that keep less](lean-runs.md)
- [Simulating only what differs](differences.md)
- [The kernel: 216 instructions an event](engine-kernel.md)
- [Narrow lanes, and a leaner kernel](narrow-lanes.md)
- [The kernel on real programs](small-stages.md)
- [Vectors across ranks, or across steps](vectors-across-steps.md)
- [Sweeping only what a detour falls in](quiet-sections.md)
- [Restarting repeating noise](noise-restarts.md)
- [Stopping work, and noise that is too fine to step through](stopping-and-fine-noise.md)
- [Timetables: repeating noise with no chain](timetables.md)
- [The relay: runs with no cuts, or with one clock](relay.md)
- [Rehearsals: runs with no cuts and no noise](rehearsals.md)
- [Sweeping one segment on several cores](wavefront.md)
- [Pruning the sweep under repeating noise](pruned-sweeps.md)
- [Delay graphs and scouts: noise on `coupled` and `hotspot`](delay-graphs.md)
- [Spare copies of what runs read](spare-tiles.md)
- [Spare pages, and what else a billion events wait for](spare-pages.md)
- [What-ifs of real traces take more CPU time than in 0.6.0](fd4-costs-more-than-in-0.6.0.md)

## Building the graph

- [Building the graph: transpose, then guess and check](graph-build.md)
- [A faster build: match a loop once](graph-build-speed.md)
- [Fewer passes in the general path, and warm-ups that see through a stall](graph-build-passes.md)
- [The build on a cluster](build-on-a-cluster.md)
- [What the hour's build sends](build-traffic.md)
- [Building real programs faster](building-real-programs.md)
- [Building forward in time](forward-build.md)
- [A build's leader that has nothing to lose](resuming-builds.md)
- [Reading a trace, before anything is matched](reading-speed.md)
- [Templates without cuts: end windows in lulls](lulls.md)
- [MPI's meaning, and a graph that depends on the trace alone](mpi-meaning.md)
- [Certain and possible edges](possible-edges.md)
- [Calls with no record, shares of nothing, and excerpts](calls-with-no-record.md)
- [File calls are no communication](file-calls.md)
- [Clocks, ends and channels that the build must notice](broken-input.md)
- [Jumps of clocks, as the least change that keeps causality](clock-jumps.md)
- [Finding steps in a trace that marks none](finding-steps.md)
- [Timing steps by the ranks that step together](step-groups.md)
- [Ranks are timed together by who talks to whom](components.md)
- [Fitting costs that agree with the trace](cost-fit.md)
- [Less waiting in the hour's build](slices-in-long-spans.md)

## Predicting a change

- [Another program as another graph](changed-graphs.md)
- [Admitting the edits of changed graphs](admitting-edits.md)
- [What an exchange is](exchanges.md)
- [advise: choosing the changes to replay](advise.md)
- [Calibrating model costs](model-calibration.md)
- [Open costs and doubtful edges in the range](open-costs.md)
- [A range for `--network`](prediction-range.md)
- [Checking predictions against the generator](prediction-checks.md)
- [A range for what the real job would gain](ranges-of-gains.md)
- [Finding the tolerated latency](tolerance.md)
- [layout: splitting ranks among coupled models](layout.md)
- [Changes, really made](real-reruns.md)

## Explaining a loss

- [Finding the origin of a stall](finding-the-origin.md)
- [`why` and `stalls` as readers of the loss table](why-on-the-loss-table.md)
- [Diagnosing a whole run](diagnosis.md)
- [A finding is one set of cells, and its gain is that of a real change](findings-of-one-set-of-cells.md)
- [One account of lost time](account.md)
- [When an answer may deny a loss](denials.md)
- [Ranks that turn slow under a moving load](ranks-that-turn-slow.md)
- [Choosing between readings of a loss](choosing-between-readings.md)
- [An expectation that faults do not move](expectation.md)
- [What is usual, and when a step is healthy](what-is-usual.md)
- [Few peers, and faults beside a recording's own](few-peers.md)
- [Blaming the network by messages' flights](flights.md)
- [A measured delay outranks a replay that cannot show its cost](measured-before-replayed.md)
- [Rows that have two readings](two-readings.md)
- [Time off the processor, and whose time a thread's is](off-cpu.md)
- [Finding a hang](hangs.md)
- [Why one run is slower than another](diff.md)
- [Comparing the steps that both runs have, and pricing order](diff-common-steps.md)
- [Naming the node whose links changed](diff-links.md)
- [Summaries, and bad nodes across jobs](nodes-across-jobs.md)
- [A gate that knows the scatter between runs](gate.md)
- [Naming a slow switch](slow-switches.md)
- [Where a topology is kept, and which paths cross a switch](topologies.md)

## Making questions fast

- [Making questions fast](fast-questions.md)
- [Questions on a cluster](questions-on-a-cluster.md)
- [Questions from programs](questions-from-programs.md)
- [What a question costs once it has the loss table](questions-after-the-table.md)
- [Making the loss table in lanes, and deriving a what-if's](table-in-lanes.md)
- [Making the loss table by bands and cohorts](table-by-cohorts.md)
- [A loss table that grows with its job](growing-tables.md)
- [The first `why` about a what-if](sketched-tables.md)
- [The first `why` about a what-if with jitter](first-why-under-noise.md)
- [What the account costs](account-speed.md)
- [The cost of measuring flights](cost-of-measuring.md)
- [Sharing a question's work among servers](sharing-questions.md)

## Recording, importing and watching

- [The recorder: a small library, and an agent beside each rank](recorder.md)
- [The recorder exports only what every MPI has](recorder-exports.md)
- [The recorder's overhead, release by release](recorder-overhead.md)
- [Where the recorder's agents run, and whose time that is](agent-cores.md)
- [Keeping the user's LD_PRELOAD](own-preload.md)
- [Recording every Slurm job](slurm-prolog.md)
- [Naming the source line](source-lines.md)
- [Several threads on one line of events](threads-on-one-line.md)
- [The chunk codec](chunk-codec.md)
- [Reading OTF2 and event tables](trace-import.md)
- [Importing Paraver traces](paraver.md)
- [Exports and Paraver traces on several threads](exports-and-paraver.md)
- [Generating one trace in independent parts](generator-schedule.md)
- [Snapshots of a running job](snapshots.md)
- [Watching a job](watching-a-job.md)
- [Watching through excerpts](watching-excerpts.md)
- [Taking uploads off the leader](reads-through-relays.md)
- [Threads, samples and start-up](inside-a-rank.md)
- [Watching by tallies and sums](watching-by-tallies.md)

## Running a cluster

- [What grows with the number of servers](a-thousand-servers.md)
- [A catalogue of a million runs](catalogue-at-scale.md)
- [Counts and indexes that do not grow with the store](store-at-scale.md)
- [Bounding a server's peers](copysets.md)
- [Zones](zones.md)
- [Servers that join later](servers-that-join-later.md)
- [Sharing a cluster fairly](fair-shares.md)
- [Keeping jobs within a server's memory](memory.md)
- [One type of cache](one-cache.md)
- [Work that waits for data holds nothing](waiting-work.md)
- [What a full disk may evict](full-disks.md)
- [Retention](retention.md)
- [Private traces](private-traces.md)
- [Several commands on one embedded server](embedded-server.md)
- [The web view](web-view.md)
- [Reports and the Python package](reports-and-python.md)
- [What a running job's uploads cost a server](cost-of-uploads.md)
- [An order on each core](order-on-a-core.md)

## Surviving failures and upgrades

- [Recovery that cannot become the outage](recovery.md)
- [Voters that return with an old or empty disk](old-disks.md)
- [One cluster id, one history](one-cluster-id.md)
- [A server that cannot tell, and what a machine is](lone-servers.md)
- [Servers that are away, and what an acknowledgement may rest on](away-is-not-lost.md)
- [Accidents to a data folder](data-folder.md)
- [What proves a deletion safe](what-proves-a-deletion-safe.md)
- [Calls that arrive late](late-calls.md)
- [Going around a slow or cut-off server](slow-servers.md)
- [Ousting a slow Raft leader, and sharing what pings find](ousting-a-slow-leader.md)
- [A worker thread that waits for the disk](worker-disk-waits.md)
- [Openraft's deadlines, and its storage suite](openraft-deadlines.md)
- [Backups](backups.md)
- [Opening what an earlier release stored](upgrades.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Stranded traces](stranded-traces.md)
- [A job of 0.5.0's prolog that starts MPI after the upgrade](old-library-new-agent.md)

## Checking it

- [Checking answers instead of labelling them](checking-answers.md)
- [Planting faults in real traces](planted-faults.md)
- [Marks that were the judge's own errors](judge-errors.md)
- [The answers on 5,000 fresh programs](five-thousand-programs.md)
- [Auditing the promises on real processes](fault-audit.md)
- [The audit of 0.7.0](audit-of-0.7.0.md)
- [Testers of 0.7.0, and of the fixes after it](testers-of-0.7.0.md)
- [The store's seeds 1733 and 5048](store-seeds-that-failed.md)
- [Limits that break no promise](limits-that-break-no-promise.md)
- [Timing the engine against the release](timing-the-engine.md)

## Figures of earlier releases

- [The baseline](baseline.md)
- [The main job, and what was known at the start](main-job.md)
- [What the full hour showed](full-hour.md)
- [One machine's figures of 0.3.0 and 0.4.0](figures-of-0.3.0.md)
- [The hour on 300 and 999 machines, with 0.3.0](scale-of-0.3.0.md)
- [Accuracy of 0.8.0: seeds and full counts](accuracy-of-0.8.0.md)
- [Accuracy of 0.7.0: seeds, commands and full counts](accuracy-of-0.7.0.md)
- [Accuracy as release 0.4.0 stated it](accuracy-of-0.4.0.md)
- [The main job on 300 machines](main-job-on-300-machines.md)
- [The audit of 0.5.0](audit-of-0.5.0.md)
- [What the fixes since 0.5.0 cost](costs-after-0.5.md)
- [The leads that were open after 0.5.0](leads-after-0.5.md)
- [The judge's marks on release 0.6.0](fresh-programs-of-0.6.0.md)
