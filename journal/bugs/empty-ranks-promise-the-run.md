# Empty ranks made a finding promise the whole run (fixed, and both readings)

**Found by** a model that acted as a user. With half of the ranks empty, the first finding promised 98%, where sharing the work gains 49%.
Another saw three of four ranks work, and no finding at all.

**Cause.** A bottleneck was mended to half of what would keep up, and a level to the median. Both delete work. Ranks far below the median, or that hardly compute, were in no finding.

**Fixed.** Work that others lack, or have under a 64th of, is priced as shared: 49% in both forms. Light ranks have a finding.

**Two truths.** Below that ratio, slow cores give the same rows as heavy ranks. The finding then has both gains, and a range that holds both. See [one set of cells](../findings-of-one-set-of-cells.md).

**Tests.** `findings::work_that_some_ranks_lack_is_priced_as_shared_and_never_as_deleted`, on 60 seeds, and `findings::ranks_that_are_slower_or_have_more_work_get_both_gains`. Each runs the twin whose work is really shared.
