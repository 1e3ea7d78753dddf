# Source lines were wrong or missing

**Found by** testers of live jobs (models) that had not written the code.

**How it showed.** After a library was rebuilt in mid-job, `why` named a function that the job never had. With plain `-g`, the path of a blocked rank had no callers.

**Cause.** The agent opened files by their paths. And the kernel does not give a blocked thread's frame pointer, which code at `-O0` needs for unwinding.

**Fix.** The library sends a fingerprint of each file's program headers and notes, with its build id, and the agent uses only a file that matches. Without a build id,
the kernel must not list the rank's mapping as deleted either. A replaced library gives bare addresses, and a replaced program is read through `/proc`.

An unknown frame pointer is searched for above the bytes that the function's prologue reserves. A place counts only if the stack unwinds from there to its end, and each
direct call on the way leads to its callee. So a tail call, or over 16 KiB of automatic arrays, leaves the callers absent. The first word that looks like a return address would not do:
unused variables hold those of earlier calls.

**Test.** In `record::lines`: `a_file_that_is_rebuilt_under_its_job_gives_no_names_of_the_new_build` and `so_is_it_in_a_program_that_keeps_frame_pointers`.

**Cost.** The rank hashes about 1 kB for each new site, and each frame of a new stack. That was not timed.
