# Steps numbered in tens are called periodic (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. A node that was slow in every step was so in "one in every 10".

**Cause.** The period was read from the steps' numbers alone.

**Fix.** Steps that follow each other in the run have none.

**Test.** `stats::only_even_distances_make_a_period`.

**Cost.** None.
