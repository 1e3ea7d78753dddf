# A recovery believed that a server held nothing (closed)

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** A server had been away and was covered. It returned and took chunks while the later survivor was stopped. After `cluster recover`
left it out, those chunks gave 404, and other bytes were taken under their keys.

**Cause.** The new cluster kept what the survivor's old catalogue said of who was covered, and since when each server had been down.

**Fix.** A recovery counts every listed server as needed, and as having been up for every trace.

**Test.** `outages::a_recovery_needs_a_server_again_...` in `crates/control`.

**Cost.** After a recovery, a server that had long been dead needs `cluster forget` too. `cluster status` names it.
