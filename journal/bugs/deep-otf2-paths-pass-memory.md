# A recursion of long names took a server past its memory

**Found by** a tester of the clients and connectors (a model) that had not written the code. It came of [keeping long paths](otf2-deep-regions-vanish.md), and was never released.

**Showed as** a peak of 965 MiB under `--memory 512MiB`, for 71 in 0.5.0, from an OTF2 archive of a few MB: a tree walk, 40 levels deep, with names of 140 bytes.

**Cause.** Each way down the tree was a path of its own, of up to 6 KB, and each rank took other ways.

**Fix.** Past 1 KiB, a region that is in the path already takes the path around it, and is counted. So a what-if on any region still selects all that ran within it.
OTF2 and Paraver share the rule, and an OTF2 rank's paths take 16 MiB at most, as in 0.5.0. Time that such a visit spends outside other regions is listed under the region around it.

**Test.** `otf2::a_recursion_of_long_names_makes_few_paths_and_keeps_the_regions_in_it` in `crates/formats`.

**Cost.** Not measured. A server still reserves nothing for the text of paths.
