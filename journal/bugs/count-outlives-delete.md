# An export's count went on after its run was deleted

**Found by** a tester of [the fix for long exports](long-export-behind-nginx.md) (a model) that had not written it. That fix caused it, and no release has it.

**How it showed.** The caller had left and the trace was deleted, yet the server used a core and held 306 MiB of packs, for up to ten minutes.

**Cause.** A count without callers gave way only to other questions.

**Fix.** It also ends once its run is gone.

**Test.** `a_length_is_not_that_of_a_deleted_run_or_of_another_historys` in `crates/server`, with `a_count_without_callers_ends_in_time_and_gives_way`.

**Cost.** None.
