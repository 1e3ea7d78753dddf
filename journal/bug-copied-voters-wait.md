# Servers on copied folders did not recover by themselves (open)

Seed 23 of `simulation::nothing_confirmed_is_lost_when_old_disks_are_copies`, in `crates/control`, failed once with "no recovery". Of the three voters, one was not running under its id,
one had not caught up, and one said that half of the voters had lost their folders. All refused, and none gave a wrong answer. The test ended before it checked for losses.

**Cause.** Not traced. Six more runs of the same binary passed, so that simulation does not repeat exactly from its seed.

**Expected failure.** None.
