# Peers came from five shards

**Found by** a tester of the answers (a model) that had not written the code.

**How it showed.** Over 512 ranks, a noisy node that cost 19% of the run gave "No fault was found, and under 1% of it
was lost". A small model had no peers, or had them, by its rank numbers.

**Cause.** Roles, their levels and the uneven load all came from five shards.

**Fix.** Every rank is sorted into a role, of up to 64, and counts in the uneven load. A role is measured on members
that are evenly spaced in the order of their work, which no numbering changes. Hits that go from rank to rank but stay
on a few nodes are a fault of those nodes, and one finding for each.

**Test.** The three tests of `sizes` that renumber a job of 2,048 ranks.

**Cost.** An epoch whose tracks take over 96 MiB is read up to twice more. It is in
[large-runs-are-sampled.md](large-runs-are-sampled.md).
