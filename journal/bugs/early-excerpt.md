# An excerpt from step 0 or 1 was taken for a run with wrong clocks

**Found by** the project's own records.

**Showed as** moved times after `import --partial` of exported steps 1..4, where a message from step 0 is received in step 1.

**Cause.** A table that starts at step 0 or 1 may be a whole run. Then a receive that ends before the first send means a wrong clock, and
the rows alone cannot tell the two apart.

**Fix.** `export` knows. It counts the messages and collectives before such a start, and if any crosses it, ends the first row's `request`
with `continued`. Import then lines the channels up as for later steps. A comment line or a further column was rejected, since either
breaks programs that read exports, and so was marking every excerpt, whose rows are otherwise those of the whole table. A table cut by
hand, or by an earlier release, needs the word added.

A second attempt added what a reply shows. If two receives end before their sends by more than a message in the other direction takes, no clock
explains that, and the table is lined up without the word.

**Left.** With no collective and no such reply, the rows are also those of a whole run whose receiver started that much later, on a clock that is behind.
Equal first times prove nothing, since tables often count from each rank's own start. The import takes the clocks for wrong, and warns with the cure.

**Tests.** `exports::the_first_steps_import_with_their_own_times` and `table::replies_tell_an_early_excerpt_from_a_wrong_clock_and_else_the_doubt_is_counted`.

**Cost.** An export from step 0 or 1 simulates its first step once more. Earlier releases refuse a table that has the word.

**Closed in 0.5.0:** the import is refused, with a flag for each twin. See [two-readings.md](../two-readings.md), and `two_readings::an_excerpt_or_a_clock_that_is_behind` in `crates/cli`.
