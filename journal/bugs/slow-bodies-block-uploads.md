# Crawling uploads held a server's memory for ever

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** 429 for two minutes and more, behind six bodies that each brought a byte in 10 s.

**Cause.** Only the pause between two pieces had a limit.

**Fix.** A body must bring 64 KiB in every 30 s. A limit on the whole body would have shut out slow links.

**Test.** `door::a_body_that_only_crawls_is_ended`.

**Cost.** A connection slower than about 2 kB/s cannot upload.
