# The recorder sent signals to MPI's helper threads

**Found by** a tester (a model) that had not written the code. With an interval timer, 6 of 45 ticks were handled on a thread of PMIx or UCX. Under 0.7.0, none of 872 were. **It is fixed.**

**Cause.** The fix of [small stacks](recorder-overflows-small-stacks.md) blocked all signals while the recorder was on its own stack. The kernel gives a process's signal to another thread while the main one blocks it.

**Fix.** The main thread blocks nothing there, so a handler may run on that stack, which now has 8 MiB. Signals still wait on other threads, among which the kernel chooses freely anyway.

**Left.** They also wait within a handler on an alternate stack that calls MPI, since the kernel would put a second handler on top of the first. A handler that needs over 8 MiB, or a collector that scans the main thread's stack from its handler's frame, would fail on the recorder's stack. Neither was tried.

**Not taken.** The main thread could stay on its own stack, but a small coroutine's may be an array within that.

**Cost.** Three system calls for two, and 8 MiB of address space for 256 KiB.

**Test.** `the_main_thread_handles_a_signal_that_comes_during_the_recorders_work` in `record::harmless`.
