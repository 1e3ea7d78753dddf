# A coroutine was taken for a jump

**Found by** a tester (a model) that had not written the code. A callback within `MPI_Waitall` yielded to a coroutine whose stack was an array in `main`. All 20 waits were recorded as failed, with 40 unmatched messages or more. 0.7.0 had none. **It is fixed.**

**Cause.** The fix of [dropped calls](recorder-drops-calls.md) took any frame above the outer call's as proof that this was gone. That holds only on one stack. Under `ulimit -s unlimited` the thread's extent takes in the heap, so stacks from there were mistaken too.

**Fix.** No hole may lie between the two calls, and one of these must hold:

- The outer call's return address is overwritten.
- The new call lies above it, and unwinds to the thread's start.
- One of the new call's frames covers it, and has no start of a `makecontext` coroutine above it.

**Left.** A call from a coroutine of another library, whose stack is an array in a frame, is still taken as left if it yields to a call below that frame.

**Cost.** A `makecontext` for each unwinding of a nested call, and a system call for each jump.

**Test.** `a_coroutine_is_not_taken_for_a_jump_wherever_its_stack_lies` in `record::callbacks`.
