# An excerpt from step 0 or 1 was taken for a run with wrong clocks (partly open)

**Found by** the project's own records.

**Showed as** moved times after `import --partial` of exported steps 1..4, where a message from step 0 is received in step 1.

**Cause.** A table that starts at step 0 or 1 may be a whole run. Then a receive that ends before the first send means a wrong clock, and
the rows alone cannot tell the two apart.

**Fix.** `export` knows. It counts the messages and collectives before such a start, and if any crosses it, ends the first row's `request`
with `continued`. Import then lines the channels up as for later steps. A comment line or a further column was rejected, since either
breaks programs that read exports, and so was marking every excerpt, whose rows are otherwise those of the whole table. A table cut by
hand, or by an earlier release, needs the word added.

**Test.** `exports::the_first_steps_import_with_their_own_times`.

**Cost.** An export from step 0 or 1 simulates its first step once more. Earlier releases refuse a table that has the word.

**Expected failure.** `tests/known_issues/cluster/early-excerpt.py`. It cuts a table by hand.
