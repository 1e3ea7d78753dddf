# Runs of 0.6.0 with jitter in some steps lose their detail

**Found by** a tester (a model) that had not written the code. Of 90 runs with jitter, 8 kept only their summaries after the upgrade, all with `step=`. The changelog said that such runs keep their detail.

**Cause.** 0.6.0 drew that noise afresh at each cut. Later releases have the default clock and an unbroken one, and neither gives that timeline.

**Closed** by a true sentence in the changelog's steps for 0.7.0. The promise for any run whose timeline changes is only that it keeps its summaries, and the refusal names the command that runs it again. A third clock in the engine would serve nothing but those runs.
