# Opening what an earlier release stored

Release 0.1.0 stored everything as postcard, which has no field names. The next release changes the
graph, the model and the catalogue, and has to open those folders whole, also when it is killed midway.

## Convert on disk, or rebuild

| Option | For | Against |
|---|---|---|
| A pass that rewrites the folder at start | Old types are needed in one place | It needs free disk and a journal of its own. In a cluster, blobs are named by their hash and lie on three machines, so no server can convert alone |
| Convert old graphs and tiles when they are read | No wait | The new graph holds edges that the old one never had, so the answers would stay the old ones |
| Rebuild from the chunks, as an ordinary job | Fences, retries and admission exist already. Nothing durable is changed or removed, so a kill needs no thought | The first question waits for a build |

We rebuild. The rule is general: any graph whose first byte is below the present version, or whose
as-recorded run has an older model. A cluster works through its traces by itself. The embedded server
rebuilds only what is asked for, since each short command would otherwise start every build and drop it.

The as-recorded run gets a new id. Keeping the id would have changed a published run's digest, against
promise 4, and would have compared old what-ifs with a recording under another model. A trace therefore
keeps its former graphs' references, and each run knows its generation.

The first version let old runs keep only the summary that the catalogue holds. But 0.1.0 had promised
`steps`, `stalls`, `waits` and the heat map too. So its plan, outline and totals are read through frozen
types and converted in memory, which is about 300 lines. Tiles and checkpoints are never read.

## The log is replayed, so its rules are stored data too

A restart applies up to 500 logged commands again. Starting a job is a side effect of applying, and the
attempt number that it gives is what a later `End` must match. If a new release admitted one job a
command later, the replayed `End` would be refused, and a published run would be running again.

Each change now ends with a byte for the version of the rules. Changes of 0.1.0 have none, and the
catalogue applies them the old way until it meets the first that has. A command to switch the rules was
rejected: it leaves a gap after each election in which new commands run under old rules. Snapshots begin
with a zero, which no snapshot of 0.1.0 does, and then their version.

Unfinished runs held both large slots, which their own trace's rebuild needed. Being admitted is now
apart from the attempt number, so they can go back into the queue without reusing a fence.

## Checked

`crates/cli/tests/data/0.1.0` has a home and a three-server cluster that the release wrote and was killed
on, in about 120 kB. The tests open both, and kill one upgrade 30 times. Once, at a larger size, four
servers with three traces of 2,048 ranks were upgraded while one was killed every second or two. All 45
questions asked meanwhile named the planted rank.
