# A stall that lay in many regions was priced at a part of its cost

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** `diagnose` gave a gain of 101 ms for a stall of 300 ms that was spread over 190 regions.

**Cause.** A finding's mend has up to 64 clauses, and a clause had one region. The other regions were left out. `why` did the same
with what it does not take out event by event.

**Fix.** `only` takes a list of paths. Where a mend would lose clauses, regions whose overruns are alike share one. Leaving the
region out was rejected, since that would also cut long work that was never late.

**Tests.** `regions.rs` in `crates/blame`.

**Cost.** The flags of such a finding name every region, and 0.3.0 cannot run them.
