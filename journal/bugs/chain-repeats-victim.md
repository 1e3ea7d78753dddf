# A chain can name its victim twice

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** Chains such as 6, 4, 6 and 6, 10, 1, 6, 0, in 32 of 2,669 answers on real traces. The manual seemed to promise one entry for each rank.

**Cause.** The delay really went through the victim, left it, and came back. The first entry is the wait that was asked about, and the later one is where the
delay first reached that rank. The tester found the waits true.

**Fix.** The manual says so. Dropping the round trip would explain another wait than the one that was asked about, so the code is unchanged, and there is no test.
