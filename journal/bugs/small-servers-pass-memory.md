# Servers passed their `--memory`

**Found by** testers of load and of the core (models) that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| An import of 2,000 regions and 50,000 steps killed servers of 1 GiB | `diagnose` kept two arrays of all steps for every region | It keeps only the steps that a region is in |
| 32 calls of `steps` or `compare` took a server of 512 MiB to 0.8 or 1.1 GiB | Each call's list and JSON were in no reservation | A call first takes a *holding*, and keeps it until its reply has gone |
| 24 calls of `diff` killed a server | Each decoded both summaries before it reserved | The holding comes first |
| `watch` of 2,097,152 ranks killed one server after another | The ranks' reports were in no reservation | They have a holding, or the status names the memory that they need |
| 256 calls of `heat-map` or `timelines` took a server of 512 MiB to 1.1 or 1.5 GiB | Each call copied the answer and made its JSON | A holding, as the step chart, `names` and `nodes` have too. Now about 100 MiB |
| So many of `why` on 200,000 steps took 830 MiB, and 64 of `diagnose` 912 | Each call decoded the run's manifest, and admission ignored the steps | Calls share one, fewer long runs stay open, and a question reserves for its steps. Now 278 and 227 MiB |
| By reading | Storing a summary reserved nothing, and uploads could take 384 MiB on any server | Both count in the ledger, and uploads follow `--memory` |
| A mix of small requests took 550 to 740 MiB of 512 | The allocator, as below | |

A plain reservation would not do, since a call would then wait for its own question. So holdings count in the ledger, but no question waits for one, and pools of their own bound them.

## Where the mix's memory went

We counted the bytes that were allocated and not freed, beside the resident size and the ledger, every 20 ms. They never passed 271 MiB, so the reservations were not at fault. 0.5.0 peaked at 612 MiB in the same load, and the first holdings at 589.

- **The short purge delay was overwritten.** A small server restarted itself with one of 30 ms, and [a later change](../spare-pages.md) then set 120 s for every server. Its test looked only at the environment.
- **Blocks that live on pinned large pages.** With the delay mended, an idle server had 43 MiB allocated and 180 MiB of mimalloc's pages resident, even after every thread had collected.

| Debug build on a busy machine, one try each | Peak MiB |
|---|---|
| A delay of 30 ms | 466 |
| No delay | 423 |
| 30 ms, no full pages kept and none reclaimed | 485 |
| glibc for everything, with two arenas and `mmap` from 128 KiB | 336 |
| 30 ms, and glibc for blocks of 8 to 512 KiB (kept) | 423 and 450, in the tester's script |

**Tests.** `long_lists_take_turns_…`, `watch_names_the_memory_…` and `a_small_server_keeps_no_spare_pages_…` in `crates/cli`; `a_holding_counts_…`, `a_diff_waits_…` and `calls_at_one_time_open_a_run_once` in `crates/server`; `the_usual_times_of_rare_regions_…` in `crates/blame`.
The reservations of `names`, `nodes`, summaries and uploads have none.

**Limits.** The amounts are estimates, and those of a diff, a summary and a question's steps stop at half the room. Reports count while they are gathered, and not while they are judged.

**Cost.** Not timed. A server under 2.5 GiB takes fresh pages more often, and any allocation compares its size once more. A question opens its run once more, a long reply is copied once more, and a sum over steps takes a binary search. Large replies take turns.
