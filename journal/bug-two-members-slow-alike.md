# Two members slow down alike, and the answer names one (open)

**Found by** a tester (a model) that had not written the code.

**It shows** in an ensemble of two members that both slow down, or have the same long first step. `diagnose` leads with the ranks of one.
The other's finding "gains only once" that one is mended, and one of the two is priced at nearly nothing. Their sum is right. Release 0.6.0 said "most ranks", in one finding.

**Cause.** The members are [step groups of their own](components.md). They are not peers if one has half of the ranks, so each has its own slowdown, and nothing joins the two.

**Expected failure.** `tests/known_issues/explanations/two-members-slow-alike.py`.
