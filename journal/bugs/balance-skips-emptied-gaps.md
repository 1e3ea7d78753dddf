# `--balance` left out a rank whose gaps were emptied

**Found by** a tester of the clients (a model) that had not written the code, as a lead.

**Showed as** no gain from `--balance` after `--shorten rank=1,by=100%`, where work lies between calls and in no block. With `by=99%`, or with blocks, the rank took its share.

**Cause.** An idle rank was given its share only through empty compute blocks. An emptied gap looked like calls with nothing between them.

**Fix.** An idle rank with no selected block in a step takes its share in its recorded gaps, in their recorded proportions.

**Test.** `composition::a_rank_whose_gaps_were_emptied_takes_its_share_of_the_work` in `crates/sim`.

**Cost.** None known. Only idle ranks take the new path.
