# A lasting slowdown was called a rhythm

**Found by** the judge, on seeds 130000000..130004999. In 130001562, all ranks turned 60% slower in step 15 of 177. `why` called that "heavier at a fixed period", and `stalls` and `diagnose` had nothing.

**Cause.** Rhythms are also sought among the steps that are 1.6, 3 and 8 times as long as usual. Such a tier cut through the slow level, so scatter decided which steps lay in it, and some periods fitted by chance.

**Fix.** A tier's beats must be heavier than the heavy steps below the tier, by more than one level reaches.

**Test.** `judged::a_lasting_slowdown_is_no_rhythm`.

**Cost.** Not measured.
