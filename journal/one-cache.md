# One type of cache

## The problem

A server had its own list or map for open runs, loaded graphs, hot blobs, the last opened trace and the questions under way, beside `Memo`
for windows, tables and answers. Each did its own locking, sharing and eviction.

## `quick_cache`

Version 1.0.0 has weights and shares a computation among threads or tasks. It was tried with one shard of 500 MB, on what a question
does: make 8 windows of 20 MB, and read each again.

| Need | `quick_cache` |
|---|---|
| A question's newest windows stay until it has read them again | 1,576 of 1,600 second reads missed |
| A value heavier than the cache stays until the next comes, as a wide trace's window on a small server must | It is not kept |

Its policy guards old, popular entries against a scan. Here the newest entries are the ones that matter, so plain recency is right.

## What was done

`Memo` became a crate, with `async-lock`'s `OnceCell`, which both threads and tasks can wait on. It replaces the five others.

Four stores stay as they were, since recency is wrong for them. Runs read their programs in a circle, where it would evict each just
before its use. The loss table's cells last for one making. A calibration and an export's count are turns or jobs that keep their last result.

Windows are put in without a lock on their key. A thread that waits in rayon takes up other work, which may need the same window, and
`stalls` now explains its entries side by side. Two different questions at the same moment may therefore both simulate one window.
