# One key took two values

**Found by** the project's own records (the fault audit), and by testers of the store and of faults (models) that had not written the code.

**How it showed.** With two of a key's holders down, other bytes got 200. Bytes that had got 409 came back when their stand-in restarted, and a
partial seal kept them. With 14 contested chunks a trace never sealed.

**Cause.** A holder voted by storing bytes, knew nothing of earlier holders, and withdrew a loser only from memory. With one copy of each variant left, nothing said which had won.

**Fix.** Paxos for each key (`store/src/vote.rs`). Holders grant claims in memory before anything is written, so refused bytes reach no disk. Once a server that may have held the
group has changed, an upload first asks all such servers, and saves a vote with its term. If too few answer, it is 503. The catalogue keeps when each server last changed, so
newer traces and untouched groups wait for nobody. A seal follows the same rule.

**What did not work.** Without votes, the bytes of a failed upload tie with acknowledged ones after one loss. Giving claims back only after a reply left them standing
when a cut-off server's messages came late; they now have tickets. Always asking all former holders stopped an upload when two of five servers were cut off,
which an existing fault test forbids. So one holder that has seen every claim may decide alone, and the catalogue notes when one has missed any (`authority.rs`).

**Tests.** `variants::*` in `crates/store`. Two cases that expected both variants to be taken are replaced by the first two. The store's simulation and the harness's checker
now excuse neither a second value nor a read that needs a hash.

**Cost.** One more round trip for each batch, with no disk access, and two after a change. Batches of one 30 kB chunk to three local servers took a median of 6.5 to 7.2 ms,
against 4.9 to 5.6 ms with 0.3.0, in three pairs of 600. The machine was very busy, and the new binary was a test build, so that is an upper bound.
 A slow third holder costs 0.25 s and a commit, once for a trace. If two machines that may have held a group are away, or one while
another has just restarted, and no untouched holder is left, its uploads and its seal get 503 until one returns or both are forgotten. That [can include a power loss](power-loss-stalls-open-traces.md) after which one machine stays off. Packs have a new kind of record. A key whose upload failed may refuse other bytes.

**Left.** An open trace in which an earlier release took two values keeps both, and its declared hash chooses as before, among up to 13 chunks. No fix is possible:
both got 200, so refusing either breaks the promise that an acknowledged chunk is taken again, and the disks do not say which came first or was meant.
Both values can still be read by their hashes. Taking only the value with more first-hand copies was tried: on the folders of 0.3.0, bytes that had been acknowledged then got 409, so it was undone.

**A second look,** by a model that had not written the fix, upheld that, and found four places that still chose in silence or took both. None does now.

| Place | Why it was wrong | Now | Test |
|---|---|---|---|
| A `--partial` seal kept the value with more first-hand copies | 0.3.0 took a second value just when a disk with the first was lost, so the first has fewer | It ends the rank before any such chunk | `a_rank_is_cut_before_a_chunk_…` in `manifest.rs` |
| A read without a hash did the same | The same | 400, with both hashes | `variants::of_two_values_that_nothing_ranks_…` |
| A rank that was whole in two ways was sealed as either | Each rank could come from another job | The seal waits, and says why | `a_rank_that_is_whole_in_two_ways_…` |
| This release's own traces took both leftovers of two failed uploads, if the later one's vote was damaged | It took any tie for an earlier release's | The first to be acknowledged gets a vote | `variants::of_two_values_that_nothing_ranks_…` |

The price is that bytes which 0.3.0 refused in a race, and left on one disk, now also end a cut rank. They cannot be told from acknowledged ones:
a value that two machines acknowledged also has one copy, once either disk is lost. On folders with such bytes, 0.3.0 sealed 10,010 bytes and this release seals 10,005.
The chunk that is left out can still be read by its hash.

## Closed as undecidable

A value that 0.3.0 acknowledged and one that it refused and left on a disk look the same. `waits::of_two_values_that_an_earlier_release_stored_…` in `crates/cli` opens the folders of both histories,
and gets the same replies, each true of both: a read without a hash is refused with both hashes, each hash gives its bytes, a third value gets 409, and a `--partial` seal holds only what is certain.
Both values can still be read after that seal, and after a backup and a restore. `the_declaration_of_its_rank_chooses_…` seals the trace with either. The folders are in `crates/cli/tests/data/open`.
