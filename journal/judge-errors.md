# Marks that were the judge's own errors

Seven marks on seeds 132000000..132004999 were suspected of being errors of scoring. Each was examined in its rows (`ripplecast-judge show SEED FOLDER`), by a model.
Six were the judge's, and one was not. Seeds are less 132000000.

| Seed | Mark | The rows | Verdict |
|---|---|---|---|
| 2930 | False healthy | Rank 54 stalls from 18 to 87 ms. The other model waits from 69 to 106 ms, and the judge asked about the step that covers most of that. The listed steps are those of rank 54's model: step 1 covers 18.1 ms of the wait and took 63.9 ms, and step 2 covers 18.9 ms and took 18.9, against a usual 23.4 | The judge's. Step 2 lost nothing, and `why --step 1` names rank 54 |
| 4050 | False healthy | Ranks 5 and 6 are a whole model, and turn 30% slower. Until then all seven ranks work 2.6 ms. The answer names those two, their steps and their excess | The judge's. It took any list of slow ranks for a denial where a whole group is slow |
| 2650, 2939, 3623 | Missed | Each server writes three times, and the fault was drawn for all three: 150.3, 50.9 and 60.5 ms each time | The judge's. A sound job with more to write has these rows. The first finding names the servers |
| 453 (`diagnose`) | Missed | The server writes twice, for 5.5 and 79.0 ms. The finding says "work or a stall of rank 3 in write", and gains 58,530,500 ns, which is the true cost | The judge's. A job whose first write is lighter has these rows |
| 958 | Wrong rank | `stalls` lists the three planted stalls of rank 2, and then six of rank 0, of 60 to 113 us. It lists those six without the fault too. Each block of work is drawn evenly from a range of 4%, and rank 0 drew high eight times in a row | **Not the judge's.** Scatter is listed as a series of stalls, which is a false alarm in both runs. The mark stays |

## The changes, and what still fails

- **Which step is asked about.** It is still the one that covers most of the loss, unless that is shorter than the median, and another covers over a quarter of the loss and has grown by all that it covers.
  The short step is still asked about, and must name no wrong rank.
- **A whole model that is slow** may be called slower than its peers if all of its ranks are named, and no other. A part of it, or one rank more, is still a miss.
- **Servers whose every write is slow** count as ordinary cost, as a file system that is always slow already did. A finding must still name every server and no sound rank. An invented fault that comes first is still a miss.
- **One slow write of two** may be a bottleneck, if it is not called ordinary, names the servers, and is priced within a tenth. Three or more writes get no such leave.

`score::tests` in `crates/judge` and `judged::servers_whose_writes_cannot_be_compared_must_still_be_named` in `crates/blame` have answers on both sides of these rules.

## Two later errors

A model found both in the rows. Neither change has had a second reader yet.

| Seeds | The error | The change |
|---|---|---|
| 140000139, 143000339, 143000947 | Of two models of one size that never meet, the one with rank 0 answers. Renumbering gave rank 0 to the second, which was then asked about the first one's steps | The shuffle keeps rank 0 in the first model. So no disguise now tests the other order |
| 140001673 | The checker scaled what a heavy role's flags take by each rank's sound share of all its compute. That is wrong for flags of some regions, and counts the pauses of ranks that poll for a stall | It takes the faults off cell by cell |

## Faults that meet on one worker

A model found this in the marks of 132000657, 132001219 and 132001745.
In the first, ranks 1 and 2 of a farm are 50% slower, and ranks 1 and 3 are 15% slower. `diagnose` rightly has one finding for ranks 1 and 2, and one for rank 3. The judge held the second to the cost of the 15% on both ranks.
A finding's truth was, in `cc23d775`, the program without those faults on just the ranks that it names. Each culprit must still be in some finding, and faults of the network or the file system are removed whole as before.

A second reader (a model) found that truth right, but the scoring **less strict**: only a fault's best finding counts, so one right share now excuses any price for the others.
A trial demanded a right finding for each culprit. The three seeds above passed, and of the tests' other seeds only 9100988 failed: two shares really gain -22 and -50 ns, in ranges from 0.
It needs a tolerance for those, and was not kept. It is `paths/stricter-judge.patch`, on top of `cc23d775`.
So that change to the judge was taken back too, and the three seeds are marked again. The fresh programs from 148000000 on were scored while it was in.
