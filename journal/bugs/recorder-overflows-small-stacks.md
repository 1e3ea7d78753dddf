# The recorder overflowed small stacks

**Found by** a tester (a model) that had not written the code. A handler that called `MPI_Send` on an alternate stack of 8 KiB died of SIGSEGV only when recorded. **It is fixed.**

**Cause.** A thread's table of sites was built on the stack, which gave every new site a frame of 6 KiB. Painting the stack showed more: the unwinder, `pthread_getattr_np`, the linker's lazy binding within them, and a callback's buffers.

**Fix.** Tables and buffers are made on the heap. The unwinder, the linker's list and the C library's deeper functions run on a stack of the library's own (`recorder/src/aside.rs`).
Signals are blocked meanwhile. Otherwise the kernel would take an alternate stack for free, and put a second handler on top of the first. Blocking them always [was a bug](recorder-sends-signals-to-helper-threads.md).

The most bytes beyond the unrecorded job's, over both MPIs and fourteen cases:

| | 0.7.0 | Now |
|---|---|---|
| In a handler | 8,112 | 1,664 |
| In a new thread, with the library's 720 bytes of thread-local variables | 7,664 | 2,496 |
| The same, with a call in a callback | 10,880 | 2,680 |

**Left.** `MPI_Init` and `MPI_Finalize`, Python's frames, and the test of a request after `MPI_Cancel` use the program's stack. The last runs MPI's progress, as any test does.

**Cost.** With this release's other fixes, the library ran 579 instructions a call under Callgrind for 0.7.0's 594, in a twentieth of `benches/recorder/calls.c loop` with its start.
In four alternating runs on a busy machine, the best window had 87 to 112 ns a call for 80 to 125. Two system calls for each new site, new stack or call in a callback, and 256 KiB of address space for each thread that is there at once.

**Test.** `a_call_takes_little_more_of_its_stack_than_without_the_recorder` in `record::harmless`.
