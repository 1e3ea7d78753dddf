# A forked child's marks ended its rank's recording

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** The agent stopped with "the program overwrote the recorder's memory".

**Cause.** The child still recorded, into the shared ring, from its own stale position.

**Fix.** A `pthread_atfork` handler turns recording off in the child, and every write checks that before it takes the lock.

**Test.** `record::harmless::marks_in_a_forked_child_do_nothing`.

**Cost.** One more load for each record.
