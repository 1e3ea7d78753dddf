# `cluster recover` left out a survivor that ran (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** For 3 s in every 20, `cluster recover` listed a running, named survivor under "Left out", took an older catalogue and
exited with 0. A confirmed trace was gone. By reading, the same went for a survivor that needed over 2 s to read its log.

**Cause.** A connection by address was closed at the age of 20 s, even under a call. The survey asked each server once, for 5 s, of which
3 s went to looking for a leader, and took any failure for a death.

**Fix.**
- Such a connection takes no new calls after 20 s, and closes once the earlier ones have ended.
- The survey repeats a call that fails. A server that gives a sign of life within 5 s gets two minutes, and then stops the recovery, named or not.
- A named server that does not answer stops the recovery too, and the refusal gives the command that names only the others. The one exception
  needs no operator: its port is closed, and every majority of the latest voters has a whole log among those that answer.
- The newest log counted as empty or short if it could not be decoded, and so did a log that was set aside, after a failed listing. Both now stop the recovery.
- Logs that are set aside are numbered upwards, so a clock that was set back cannot make an older one pass for the last.

**Failed at first.** `RIPPLECAST_URL` counted as the operator's list, so a paused voter that it lacked was still dropped, as another tester (a model) showed.
Now only addresses on the command line give up a silent server (`recover_drops_no_silent_server_...`).

**Not taken.** A flag for the servers to give up: the list of addresses already says that.

**Tests.** `scenarios::founding::recover_takes_a_running_survivor_...`, `recover_waits_for_a_slow_survivor_...` and `recover_goes_on_without_a_named_server_...`
in `crates/control`, and `a_connection_by_address_ends_only_after_its_calls` in `crates/net`.

**Cost.** After the loss of most voters, a bare `cluster recover` on a `RIPPLECAST_URL` that still lists them is refused once. The survey opens one more
connection to each server. That was not timed.
