# One slow reader held up everybody's answers

**Found by** a tester of the core (a model) that had not written the code. No release had it.

**Showed as** a `waits` and a `diff` of a tiny trace that got no reply for 18 s, while another user read a long `compare` at 700 kB/s.

**Cause.** [Holdings](small-servers-pass-memory.md) had one first-come line for all users and sizes, with no limit of time or number, and a reply kept all of its holding until it had gone.

**Fix.** The line follows the rule by which all else is shared. A finished reply keeps only its own size. A call is refused with a time to retry if 256 of its size wait, or if the line stands still for 10 s.
A plain limit of 10 s was rejected, since it would turn away calls that are only taking turns.

**Tests.** `memory::holdings` in `crates/server`. In the tester's script both calls now take under 0.1 s.

**Cost.** Each size may start one call beyond the pool, so holdings can take a few times the pool, while the ledger has room. Not timed.
