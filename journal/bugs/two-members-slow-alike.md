# Two members slow down alike, and the answer named one (fixed)

**Found by** a tester (a model) that had not written the code.

**It showed** in an ensemble of two members that both slow down, or have the same long first step. `diagnose` led with the ranks of one.
The other's finding "gains only once" that one is mended, and one of the two was priced at nearly nothing. Release 0.6.0 said "most ranks", in one finding.

**Cause.** The members are [step groups of their own](../components.md). They are not peers if one has half of the ranks, so each has its own slowdown, and nothing joined the two.

**Fix.** Slowdowns of like size in the same steps are one finding if their step groups never meet, and have the same steps and regions (`blame/src/diagnose/alike_members.rs`).
Its flags mend all of them, and its figures are those of the member that lost most.

**Tests.** `apart::members_that_slow_down_alike_are_one_finding` and `members_that_slow_down_in_other_steps_or_by_another_time_are_not`.
