# `record` refused a name with a colon

**Found by** a tester of the clients (a model) that had not written the code. Release 0.3.0 has it too.

**It showed** with `record --name ocean-12:30`: "the linker cannot load from a path with a colon".

**Cause.** The default spool's folder, which holds the recorder's library, is named after the trace.

**Fix.** That folder's name has `_` for each colon.

**Test.** `record::launching::a_name_may_have_every_sign_that_names_may_have`.

**Cost.** None.
