# Steps that waited for a server had lost nothing

**Found by** the judge, in seeds such as 130002635. Five steps took 173 ms, of which they waited 154 ms for an output server. `diagnose --steps` listed nothing for that, and gave only a doubt about the whole run.

**Cause.** The server was found to be the bottleneck of those steps. But its mend was limited to them, and a server has no steps. So it selected nothing, gained nothing, and was dropped.

**Fix.** Such a bottleneck is priced over the whole run, and listed with what it cost the judged steps, as a slower network is (`diagnose/judged.rs`).

**Cost.** Steps that wait for a server take one more replay of the whole run with its account, and the trials of a bottleneck. Other questions pay nothing. `watch` counts that time as lost now, as it does any other bottleneck's.

**Left.** `lost_ns` has what sharing the server's work would give. If its writes are slow and not heavy, more was lost, and only the doubt has that (148000179, 132004292). The same holds for a loss of most ranks.
Both truths have the same rows, and the answer gives both.

**Test.** `judged::steps_that_are_judged_alone_lose_what_they_wait_for_a_server` in `crates/blame`.
