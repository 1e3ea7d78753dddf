# A thread-local array named regions

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** In a program with a `__thread` array of 32 kB, calls had the array's name as their region.

**Cause.** Any symbol whose range held the caller's address was taken, and such a symbol's value is an offset from 0.

**Fix.** Only functions are taken.

**Test.** `record::marks::a_thread_local_array_names_no_region`.

**Cost.** None.
