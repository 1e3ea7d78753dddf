# A dead server stayed needed while uploads went on (closed)

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Under steady uploads a dead server was never covered. A second failure, a minute later, stopped snapshots and reads of open traces.

**Cause.** A cover needed a count in which no holder lagged, and third copies under way always do.

**Fix.** It is enough that every live server has got all that it had at the last change of the members onto its holders. Later uploads never relied on the dead one.

**Test.** `outages::a_dead_server_is_covered_while_uploads_go_on` in `crates/control`.

**Cost.** None: the count already had those figures.
