# A local call in a callback turned a wait into a fixed cost

**Found by** a tester of recent fixes (a model) that had not written the code. No release has it.

**Showed as** no gain from trimming a stall of 1 s, where a generalized request's callback freed another request.

**Cause.** The wait was cut in two at the callback.

**Fix.** [Recording the calls in callbacks](callback-calls-are-dropped.md) was undone.

**Test.** `record::callbacks::calls_in_any_callback_are_counted_unless_they_are_local` has such a callback. The tester's job gains 1 s again.
