# A small server passes its `--memory` (open)

Under many small requests, a server with `--memory 512MiB` peaked at 594 to 742 MiB in five builds, one try each. An earlier build of this release took 544. The manual's margin for a hard limit allows 682.

**Cause.** Not traced. The suspects are the loss table's cells, which are outside the ledger, and the freed pages that a server keeps. A build from before those were kept took 716 MiB, so they are not the only cause.

**Expected failure.** None, since the peak is under the margin in some tries.
