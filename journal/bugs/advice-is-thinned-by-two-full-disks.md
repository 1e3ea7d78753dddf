# Two full disks of five thinned the advice

**Found by** a tester (a model) that had not written the code. It came with the fix of [reports on full disks](full-disks-hang-reports-advice.md). Runs were still published, by a later attempt, but `advise` left out each try whose first attempt met a full disk, and so gave other advice each time.

**Fix.** After such an attempt it asks every server what it has free. While two have clearly more than the fullest, it waits for the next attempt, up to 20 times, since disks of other sizes may be just as full.
The catalogue's figures would not do: they are up to 10 s old, and a disk that was just filled looks empty.

**Cost.** Each such attempt takes 3 s. Where all disks are full and differ in size, the refusal comes after a minute.

**Test.** `accidents::advice_is_whole_while_some_disks_are_full`.
