# A merge's export is wrong

**Found by** a tester (a model) that had not written the code.

**Seen.** The export of two `--merge` flags gave one halo's bytes to the other. That of MITgcm's halo merged by three was refused by `import`: "rank 0 starts request 2, which is still open".

**Cause.** The export kept one list of postponed messages for all flags, and guessed from the rows where an exchange began. A request whose wait was put off kept a number that the job used again.

**Fix.** Each merged or postponed call is labelled with its flag, and with whether it begins an [exchange](../exchanges.md). A request whose number is still in use gets a new one.
A test of random programs then found overlapped exports in which calls ended before their causes: a matched probe stayed in place, though it no longer waited. It now goes, and a plain receive takes its message.

**Cost.** Three more bytes for each kind of entry in a tile's detail.

**Tests.** `exchanges::the_export_of_two_merges_keeps_their_messages_apart`, `any_halo_in_a_table_is_one_exchange` and `any_changed_run_answers_lies_in_its_range_and_exports_a_trace` in `crates/cli`.
