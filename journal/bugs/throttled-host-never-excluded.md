# A host that throttles in spells was never excluded

**Found by** a tester with programs of its own (a model) that had not written the code. It was 50% slower in all its regions in 30 steps of every 40, and `exclude` was empty.

**Cause.** Only a finding of the kind `slow` counted as slower work, and this one is `recurring`.

**Fix.** One whose spells last three steps on average counted too. That [excluded sound hosts](periodic-duty-excludes-host.md), whose ranks give the same rows, so a note now names the host with both readings. The test is there.
