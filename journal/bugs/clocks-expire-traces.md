# One wrong clock expired traces and tokens (closed)

**Found by** a tester of the seams between features (a model) that had not written the code.

**How it showed.** A leader whose clock was a year ahead expired every trace and what-if, with two true clocks beside it. A server that started before
its clock was set dated all later traces by the wrong time, and the next leader expired them. Tokens went by the clock of whichever server was called.

**Cause.** Each server read its time of day once, at its start, and no clock was ever compared with another.

**Fix.** The cluster has one time (`control/src/clock.rs`). Voters read each other's clocks each second and take the middle one, and other servers ask
the leader. A leader commits nothing, and a server is not ready, before most voters' clocks have been read. Of two or four clocks, two are in the middle: what is new is dated
by the later, and what is old expires by the earlier. Each change in the log carries both, from version 6 on. Midway through an upgrade from 0.5.0, a leader that knows only its own clock expires no data.

**Not taken.** Refusing to lead with a wrong clock: of two servers, neither can tell whose is wrong. Counting age by uptime: a home runs only for seconds at a time.

**What no rule can tell.** A cluster on one machine has one clock. A start with that clock a year ahead is, bit for bit, a start a year later.
With two voters, a clock that is ahead makes new data last longer, and one that is behind puts expiry off. [No expiring token is made](clock-ahead-prolongs-tokens.md) meanwhile.

**Tests.** `scenarios::clocks` in `crates/control`.

**Cost.** Each voter makes up to four more small calls a second, and the leader answers up to twenty more. A start waits for one more round trip. That was not timed.
