# A server without peers was healthy beside a damaged chunk of an open trace

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** One bit of a chunk was flipped. Its read and a backup failed, and `cluster status` said Healthy.

**Cause.** Lost chunks are found by a trace's seal, and damaged ones by the copies that repair has to make. An open trace on a lone server has neither.

**Fix.** Such a server names the open traces in which it has found a damaged chunk, until that is sent again.

**Test.** `absent_data::the_status_of_a_home_names_an_open_trace_…` in `crates/cli`.

**Cost.** A status looks at each open trace's packs. Not measured.
