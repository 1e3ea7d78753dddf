# A sweep was simulated, and then failed for its size

**Found by** a tester of the runs (a model) that had not written the code.

**How it showed.** 128 seeds of two long lists of ranks ended with "the job's result has 1182480 bytes".

**Cause.** The result held the value's text once for each seed.

**Fix.** The stored result holds no values. They are filled in from the run's scenario when it is read.

**Test.** `a_sweep_of_long_values_is_published_and_takes_little_of_the_catalogue` in `crates/cli`.

**Cost.** None. Replies are as they were.
