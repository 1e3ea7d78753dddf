# `why` names ranks that cost nothing (open)

**Found by** a tester (a model) that had not written the code. In `generate solver --ranks 256 --steps 20 --seed 2`, ordinary steps say that ranks 0..15 "are slow, or they have more to do". Halving all their work gains under 10 us of the job's 171 ms. In a recording of MITgcm on one node, ordinary steps say that the network was slow.

**Cause.** Not traced. The remark is a *doubt*, which compares the ranks' work with that of like ranks. It seems to be given without a replay that prices it.

**No fix has been tried yet.** The likeliest prices a doubt as a cause is priced, and drops it below the step's least gain.

**Expected failure.** `why-names-harmless-ranks` in `tests/known_issues`.
