# The recorder exports only what every MPI has

mpi4py 4.1 refers weakly to each function of MPI 4, and calls it if it resolves. The library exported
`MPI_Send_c` and its like, so under Open MPI 4.1 mpi4py called functions that were not there. Any
program that asks the linker, by a weak symbol or by `dlsym`, was misled in the same way.

Only the last option was built. The others were ruled out by reading, and by looking at the files.

| Option | Why not, or why |
|---|---|
| Implement a missing `_c` function through the ordinary one | `MPI_Isendrecv`, `MPI_Psend_init` and the like have no ordinary one, and the program would still take a path that it does not take untraced. |
| An indirect function whose resolver gives null | A preloaded library is relocated after MPI's. conda-forge's MPICH binds at load, so it would call the resolver too early. |
| A hidden symbol version | Hides the symbol from `dlsym`, but not from a weak reference, which is what mpi4py uses. |
| One library for each MPI | `record` sees a launcher or a script, and Python picks its MPI at run time. |
| Export nothing but `MPI_Init`, and redirect all the rest | A program that looks its functions up before `MPI_Init` would not be recorded at all. |
| **Export MPI 3.1, and redirect newer functions in `MPI_Init`** | The program sees just what it would see untraced. |

Redirecting changes MPI's symbol table, for lookups yet to come, and every relocated slot that already
holds the address. It misses an address that `dlsym` gave before `MPI_Init`. Open MPI 4's
`MPIX_Allreduce_init`, which was not recorded at all, came with it for nothing. Fortran names stay
exported, since Fortran has no way to ask.

## Telling the binary interface

MPICH 5 gives the same version string through its own interface and through the standard one, so the
library passed it a 32-bit `MPI_COMM_WORLD` and the job crashed. `MPI_Abi_get_version` exists in both
libraries. But `MPI_Comm_get_parent` takes no handle and returns `MPI_COMM_NULL`, which differs in all
three interfaces. Any other value means an unknown interface or a spawned job, and neither is recorded.
The test program gives the same 171 messages through both of MPICH 5.0.2's.

## Jobs that cannot be recorded

A statically linked program is found by its symbols, or if stripped by two of MPI's own texts. The
first version warned about Ripplecast's agent, which holds those texts too. A launcher's list of
variables is widened and not refused, since the user wanted a trace. Behind a script, neither can be
seen before the start, so `record` looks at the job's processes. It then only warns: an allocation
that was waited for is worth more than its trace.
