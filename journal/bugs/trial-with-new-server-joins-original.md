# A new server led a trial into its original (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code. The reverse case was found while fixing it.

**How it showed.** Copies of three folders and one empty server were started beside the original, with `--join` naming only each other. Within 8 s the original
had seven members, so it could save all copies of a chunk on folders that were to be thrown away. In reverse, a recovered trial of three folders of four took in
the original's fourth server, when that started on an empty disk while its own peers were stopped.

**Causes.** A renamed folder calls none of the voters that it remembers, but it told them to whoever asked. An empty server calls all voters that it hears of, and the copies then found the original
through it. And a cluster claims an empty server in the place of any member, which included those that its recovery had left out.

**Fix.** A renamed folder names no voters. A member that has not been up since the recovery is greeted without its place.

**Tests.** `names::a_new_server_in_a_trial_...` and `a_trial_does_not_claim_...` in `crates/control`.

**Cost.** A server that a recovery left out, and that returns empty, needs the `--join` that the manual asks for.
