# A failed import deleted a trace that another had finished

**Found by** a tester of the clients (a model) that had not written the code. A tester of the operator's tools found the
other half.

**Showed as** a trace and its runs gone, after a suspended import woke and could not read its archive. And with an
upload token, a refused trace stayed and blocked its name.

**Cause.** The client looked whether the name was free before it began, and later deleted by id whatever the trace had
become. That `DELETE` was also one that an upload token may not make.

**Fix.** The client opens the trace with a random key, and asks to discard it with that key. The catalogue keeps the
key's hash until any other client joins, and checks in the removing commit that the hash is still there, and that the
trace is unfinished or refused, with no run or copy. An upload token may do that. Checking only the trace's state would
still have deleted the chunks of a second client in mid-upload.

**Test.** `own_work::a_failed_import_spares_a_trace_that_another_has_joined_or_finished` and
`an_upload_tokens_refused_import_frees_its_name`.

**Cost.** One more log entry when a second client joins. A trace that two clients shared stays if it is refused, and is
deleted by hand.
