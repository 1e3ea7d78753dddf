# An expiry failed the work that was under way

**Found by** a tester (a model) that had not written the code. A gate whose baselines expired meanwhile exited with "there is no run-20", though their summaries serve. A what-if whose trace expired during its survey got a 500.

**Cause.** Both looked only for a deletion behind their failure.

**Fix.** A `diff` that fails starts again if any trace has lost its events since it began. A read of tiles that fails says that the events have expired.

**Cost.** One pass over the traces after a failed `diff`.

**Test.** `gate::a_gate_answers_while_those_of_its_baseline_expire`. The survey's race has only the tester's script, which holds.
