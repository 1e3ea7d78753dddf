# A program with AddressSanitizer never started

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** Under `record` it ended at once, saying that its runtime was not the first library.

**Cause.** The runtime checks that, in case an earlier library replaces `malloc` or the like. The recorder replaces nothing of the C library's.

**Fix.** The check is turned off twice: by the library's `__asan_default_options`, for scripts that set `ASAN_OPTIONS`, and by that variable, for
programs with defaults of their own.

**Test.** `record::harmless::programs_that_are_built_for_other_tools_run_and_are_recorded`.

**Cost.** None.
