# An untouched backup gave a trial its majority

**Found by** a tester of the catalogue (a model) that had not written the code, on real processes.

**How it showed.** Three servers started from a real folder, 10 restarts after a backup, from the untouched backup, and from a trial of it with 16 restarts.
The trial led, and two servers answered 404 for a confirmed trace, in 4 of 4 tries. With 2 real restarts all answered 503.

**Cause.** A voter counts for a side if the two share entries that the other side does not hold. But a server tells only of its last 8 leaders, and older entries were taken as not held.

**Fix.** Where the shared entries are older than what the other side tells of, the voter counts only if it has itself met that side as another history. That is judged with all of
the other's leaders, so it never holds of an untouched folder.

**Test.** `partings::a_folder_from_before_two_histories_parted_...` in `crates/control`, with up to 20 restarts on either side. It failed before.
`a_tried_folder_is_refused_...` shows that a real majority still goes on beside a long trial.

**Cost.** The reply to a greeting has one more field, which is empty unless two histories have met.
