# In a trace of one or two steps, a slow rank's excess "a step" was that of one piece of work

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 has it too.

**How it showed.** A rank that lost 200 ms in a trace's only step "computes 1 ms a step longer than its peers". In HPCC it was 10 ns.

**Cause.** Without enough steps, the books compare pieces of work, and their number was taken for that of the steps.

**Fix.** Such a rank's excess is divided by the run's steps.

**Test.** `shapes::a_slow_ranks_excess_is_that_of_a_step_however_few_the_steps_are` in `crates/blame`.

**Cost.** None.
