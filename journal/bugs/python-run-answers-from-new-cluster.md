# A Python run gave a new server's answers as its own

**Found by** a tester of the operator's tools and the clients (a model) that had not written the code.

**Showed as** another trace's steps and events, after a server with no secret was replaced under an open notebook.

**Cause.** The run was checked only when the cluster in the replies changed, and such servers name none.

**Fix.** With no cluster named, it checks the trace and the digest after every answer.

**Test.** `test_nor_by_a_server_that_names_no_cluster`, in `python/tests`.

**Cost.** One more small call for each question to such a server. It was not measured.
