# Calls in callbacks were not recorded

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** An `MPI_Allreduce` in a callback that `MPI_Comm_free` ran was not in the trace. Trimming a stall of 300 ms before it gave nothing back, and the health report said that nothing bore on the answers.

**Cause.** Every call within another was taken for MPI's own, or a profiling tool's.

**Whose call it is** (`recorder/src/callbacks.rs`). The instruction that a call returns to says so.
A direct call is the program's unless its library has or needs MPI's profiling names. One through a pointer, as when a callback ends with a jump, is unless it goes to a layer below a tool, or comes within a file call.
Where attributes' callbacks run, every post that enters the same library as the outer call counts.

## The first attempt

Such calls were recorded within `MPI_Comm_free` and the calls that end requests alone. That was undone when a tester (a model) showed four new bugs, and 0.6.0 only counted them.

| Showed as | Cause | Now |
|---|---|---|
| A job hung whose timer's handler tests a request | The handler's call took the lock that the interrupted one held | A call is recorded only while MPI itself runs the outer one, so no lock of the recorder's is held. A handler's call is only counted, since it may have interrupted `malloc` |
| A good job had "a cycle", and no trace | A message was sent in a callback of `MPI_Comm_dup`, and received in one of `MPI_Comm_free` | Callbacks of every call are recorded |
| A good job was "cut off" | A communicator that was made in the first kind of callback had the handle of a freed one | The same |
| Trimming a stall of 1 s gave nothing back | A wait was cut in two at a callback that only freed a request | A local call goes to the instant before the wait, which stays whole |

## Fixed

A callback's call has buffers of its own, and is an ordinary event of its thread (`recorder/src/nested.rs`). The question is what becomes of the outer call's time before it.

| Option | Result |
|---|---|
| As a second thread's call | Not built. The timeline takes the time up to another thread's post for compute, so the outer wait would be lost |
| As a background thread's | Not built. Nothing waits for such a call, so the stall would still not be given back |
| All parts in the outer call's one event | Not built. A post would be early by the whole wait, and whoever waited for it would have a slow transfer |
| The outer call first, if most of its time came first | Not built. A callback in the middle of a receive can cause that receive's message, which closes a cycle |
| **The outer call first where MPI's rules say so, and otherwise marked as not modelled** | Chosen |

A call that waits for nobody has no such time. `MPI_Comm_dup` has met its members, and its edges go only to those that had entered.
So has Open MPI's `MPI_Win_free`, though not MPICH's. A first version took both alike, and named the rank that waited there for a stall of 400 ms. MPICH 4.0.2 was seen to put a callback off to the wait for a non-blocking collective,
and to the free of a persistent request. It does so once the freed communicator's last request has ended, so the agent ends just those requests before the callback. A callback may also use the communicator that is being freed, so the agent keeps the last 64.

A signal's handler is known by a signal that is blocked, has a handler, and was not blocked at the thread's first call. That alone missed a handler with `SA_NODEFER`, and a signal that was unblocked later.
A tester (a model) showed jobs of both kinds that ran under 0.6.0, and now crashed or hung under both MPIs: recording allocates, and the handler may have interrupted MPI's `malloc`.
So a call is now recorded only if the stack unwinds to the outer call through no signal's frame. A callback without unwinding tables is only counted. The unwinding was not timed.
A call whose frame is not below the outer one's on the thread's own stack is only counted: a coroutine's may outlast the outer call.

**Measured** with `programs/nested.c` on two ranks, with one stall of 300 ms before a callback's collective. In ten ways under each of MPICH and Open MPI, `why` named the rank and gave back 298 to 306 ms.

**Later.** The calls that were marked as not modelled [now get their dependency by the times](callback-unlinks-a-wait.md).

**Tests.** `record::callbacks` in `crates/cli`.
