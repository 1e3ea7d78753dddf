# Two machines went on wanting three copies

**Found by** testers of the store and of the operator's tools (models) that had not written the code.

**How it showed.** After the third machine was forgotten, `under_replicated` never reached 0 and drains hung, until a restart.

**Cause.** Each server kept the highest number of copies that it had ever wanted.

**Fix.** It follows from the list of members alone. A dead third machine stays listed until it is forgotten, so three are wanted until then.

**Test.** `cases::missing_copies_are_counted_from_the_moment_a_server_dies` in `crates/store`. It had expected three after the removal; it now expects three while the machine is listed, and two afterwards.
