# A function's last MPI call was recorded in its caller

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** +0.05% a step for +8.95% from `--slow-comm region=halo,by=20%`, in a C program built with `-O2`. The `MPI_Waitall` that ended `halo` was in `main`.

**Cause.** A site was its return address. After a tail call, that lies in the caller's caller.

**Fix.** `agent/src/tail_calls.rs` reads the instruction before that address. If it calls a function of the program, that function's jumps are followed, across libraries too.
The only function that jumps to this MPI call is its region, and an only jump gives its line. Otherwise the region is the call's own name, and the site is counted as not modelled.
A call through a pointer keeps its caller if no named function jumps to that MPI call, so a pointer to MPI's own function is recorded as before.

**Not seen.** A function that ends either with a jump through a pointer or with its own jump to the same MPI call is taken to have made both. It does enclose both.

**Cost.** The agent works once for each site, and searches a file's code once for each MPI function that is reached through a pointer. Not measured.

**Test.** `a_call_that_ends_its_function_is_in_that_function_or_is_counted`, in four styles of linking.
