# A farm beside a sound one lost its slow worker

**Found by** a tester of recent fixes (a model) that had not written the code. It came of [the fix for ensembles](ensemble-taken-for-farm.md), and was never released.

**Showed as** "No stalls" for two farms without marks, where one's workers took 50 turns each, and the other's 60, 60, 60 and 20. The slow worker had become a step group of its own.

**Cause.** Only the ranks that were linked to one with the commonest count were compared.

**Fix.** The job is a farm if any linked ranks differ among themselves.

**Test.** `steps::a_farm_is_one_beside_another_whose_workers_take_equal_turns` in `crates/graph`. The cost was not measured.
