# A host that got worse was not excluded

**Found by** a tester of the clients (a model) that had not written the code. A host was 30% slower from step 31 and 150% from step 61, and `diagnose` said only that it was slower in spells.

**Cause.** Since [two spells count as such](periodic-duty-excludes-host.md), any two findings of the same ranks in other steps were spells, even without a step between them.

**Fix.** They are spells only if the ranks keep up for three steps between them, or after the last. Without the latter, a spin-up that fades in two levels excluded its host, as another tester (a model) showed.

**Test.** `several::a_host_that_gets_worse_is_excluded_unless_it_recovers_in_between`.

**Cost.** Not measured.
