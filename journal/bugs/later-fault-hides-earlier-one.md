# A rank's later fault hid its earlier one (closed)

**Found by** a tester of the answers (a model) that had not written the code. A rank was 10% slow in `phys` throughout, and slow in `dyn` from step 61 of 700. `diagnose` dated both from step 61 and found nothing in steps 1..50, which no release did. `why --step 10` named `dyn`, as 0.5.0 did too.

**Cause.** All of a rank's levels had the steps of its largest.

**Fix.** Each level that would stand out by itself has its own steps. `why` sums only the levels that hold in its step. `diagnose` still gives a rank's levels as one finding, with the steps of any of them.

**Test.** `denials::a_later_fault_does_not_hide_an_earlier_one_of_its_rank`.

**Cost.** Not measured. Each level with lulls takes passes over its steps, and over its peers' paces if its steps differ from the largest level's.
