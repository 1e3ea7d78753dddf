# An earlier release's run answered from another timeline

**Found by** a tester (a model) that had not written the code, when it checked the fix of [upgrade-loses-detail](upgrade-loses-detail.md).

**It showed** on a table in which four ranks send to one whose clock is 20 ms ahead, while a sixth starts first and ends each step last. Release 0.3.0 kept the times, and this one repairs them.
After the upgrade, the old runs' exports had 320 of 560 rows moved by 20 ms.

**Cause.** A run's difference from its as-recorded run says nothing about the recording itself. Of that, only the lengths of phases, the total and the step times were compared, and they miss a rank that is moved as a whole.
Equal digests can in principle miss one too, since they hold only lengths.

**Fix.** A successor now needs the same origin, and the same start of each rank. With another digest, it answers only if neither build repaired a clock or shifted a call. With the same digest, both must report the same repairs.

**Test.** `upgrade::a_run_keeps_its_detail_under_another_digest_exactly_if_no_event_moves`, which has that table now. No trace is known that has equal digests and other starts, so that check has no failing case.

**Cost.** An earlier run of a repaired trace keeps only its summaries if its digest has changed, even where both releases repair it alike.
Of the as-recorded runs of 12 real traces, 10 keep their detail, against 11 before. The one that lost it has repaired clocks, and had the same rows.
