# A published run lost its detail at an upgrade

**Found by** the project's own records, and shown on the released binaries by a tester of the operator's tools (a model) that had not written the code.

**It showed** as a refusal of `why`, `export` and `waits --steps` for every run of an earlier release, even where nothing in the
model had changed for it. Runs of 0.3.0 store no totals, so they would have lost `waits` too.

**Cause.** Detail is simulated again, and a run counted as beyond that as soon as the version of its model or graph was old.

**Fix.** The first question that needs detail submits the run's first variant again. If that *successor* has the same timeline, it answers
under the earlier run's id. Otherwise the refusal stays, with the command that runs the scenario again. Release 0.1.0 hashed its
digests in another way, so its runs get no successor.

Equal digests were too strict a test. A call's term in the digest is its length less its residual, and a graph with more edges has other residuals, so even the
as-recorded run of most recordings got another digest. The residuals cancel in the difference from the as-recorded run's digest, and those differences are now compared too, with the
totals and step times of both runs. That is for runs of 0.3.0 [whose times were not repaired](old-run-answers-from-moved-clock.md). Earlier ones stored who waited, which the new edges would change.

Release 0.3.0 made five runs of each of nine real traces: as recorded, with a delay, a slower rank, jitter and more latency. Their exports were compared with those of this release.

| Of 45 runs | Same rows | Keep their detail |
|---|---|---|
| By equal digests | 26 | 5 |
| By equal differences | 26 | The same 26 |

**Left.** The other 19 have another timeline now, or other steps, since the old model lacked edges. Giving them the new timeline under the old id would contradict their published steps.
Keeping the old tiles readable was not chosen: they are a cache, and one that is lost could be made again only by the old build.

**Tests.** In `upgrade` of `crates/cli`: `a_released_run_has_detail_unless_its_timeline_has_changed_and_chosen_steps_are_kept` and
`a_run_keeps_its_detail_under_another_digest_exactly_if_no_event_moves`. In the second, one run has the same steps and other rows, and is refused.

**Cost.** The first such question waits for one run, which stays in the list. `waits` and `why` explain the old timeline by the new edges, so they may count more of a call as waiting.

**Closed in 0.5.0 as a limit, and not fixed.** The refusal is correct, and the first of those tests runs the command that it names.
