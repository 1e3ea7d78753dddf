# Regions under long paths vanished without a warning

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** 0.2 ms a step for 2.0 from `--slow-comm region=exchange_halo,by=20%`, where nine of ten halos lay under six C++ names of 170 bytes. The health report found nothing.

**Cause.** An OTF2 path ended at 1,024 bytes, under a count that bore on no answer. So did a rank's paths past 16,383, and the recorder's marks past 32 levels.
Paraver's functions past 32 levels, and names that agree in their first 200 bytes, had no count at all.

**Fix.** Both importers keep 128 levels, whatever the names. All three readers count what they still merge as not modelled, so the health report and each what-if say so. Tables already refused past their limits.

**Cost.** Recursions then [took far more memory](deep-otf2-paths-pass-memory.md). Time was not measured.

**Tests.** `regions_under_long_paths_are_kept_or_counted` and `deep_functions_are_kept_or_counted`, in `formats`.
