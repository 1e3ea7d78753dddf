# The steps that are found are not the program's

**Found by** the project's own records. The case of two rounds came up while 0.3.0 was tested, on TraceR's stencil.

**How it shows.** Only in a trace with no marks. GPAW has 59 steps for 8, Gerris 496 for 120, NWChem 27 for 3, and LAMMPS with frequent neighbour lists
201 for 600. Findings change with the count: `lost_ns` moved by 7 to 15%, and NWChem's steps hid a rank that was twice as slow.
The stencil's two steps came out as 4, and two steps of eight exchanges and a barrier as 16.

**Cause.** A loop had to repeat three times, so a run of two steps got the best loop within them, however ragged. The others have another cause: the calls do not tell
stages and a sum from steps and a check, so `crates/graph/src/steps/level.rs` goes by [rules of thumb](../../crates/graph/STEPS.md#how-they-are-found).

**Fix.** A run is two steps if every rank makes one round with a collective and then just the same calls again, and those are two thirds of its calls or more.
That holds only where no loop was found, or one of up to 32 rounds that are unlike in their calls or their work. Of 13 real traces, only the stencil's count changes.

**Not taken.** Letting every mark that comes twice be a loop: a job with two outputs would become two steps wherever its own are under 50 us.

**Left.** Three like rounds of work and an exchange, and then more work and a sum, are LAMMPS with new lists in every third step. They are also one step of a Runge-Kutta
method with its update and error norm. Either rule is wrong for one of them, so the report calls the count a guess and gives the `restep` command for the other.
The traces of GPAW, Gerris and NWChem were not at hand, and were not tried again.

**Test.** `steps::two_rounds_are_two_steps_unless_they_hold_like_ones`.

**Cost.** Such a trace has other steps than under 0.3.0.

**Closed in 0.5.0:** the report is true of both twins. See [two-readings.md](../two-readings.md), and `two_readings::steps_or_stages_name_and_price_the_same_slow_rank` in `crates/cli`.
