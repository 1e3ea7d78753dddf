# A range for what the real job would gain

## The problem

A finding's `gain_ns` is exactly a replay, and was presented as what the job would gain. The judge executes each change, and found
18 of 460 gains over 10% off beside a slower network, 28 of 219 in jobs that pause between polls, and 69 of 80 in task farms. Where the
replay gave back nothing, the fault was in no finding. Time that pollers overslept was listed as a slower network in 21 of 931 such programs.

## What was chosen, and against what

| Question | Chosen | Rejected, and why |
|---|---|---|
| Polls | Two more replays: the gain in a job that never oversleeps, and the gain if the oversleeping of the finding's steps went with it. The second is capped at three times the excess | Ending a loop at its next poll in the engine: tiles do not have the pauses, and every kernel would change. Mending oversleeping with the finding: a fixed pause is overslept as much afterwards, and one stall gained twice its cost |
| Which time is overslept | Calls of up to 2 ms, in regions where polls have an eighth of the calls' time in the first epoch | A kind of time of its own is exact for jobs that begin to poll late, but every reader of the table would change |
| A slower network | Its own gain lies between its excess and the gain of free calls in its steps. A fault beside it lies between its gain, less a seventh, and its gain with free calls | Making the price right: a transfer that no call waited for has no length in the trace, and shows only once another fault is mended |
| Ordinary jobs | A range only if the gain is a tenth below the excess, and free calls would uncover that. It gives 4% of their findings a range | Always replaying with free calls, which doubles the replays. Every wrong price of an ordinary job was too low, and below the excess |
| Farms | The tasks are dealt anew with paces 0.5% apart, give or take 0.35 of a task and a tenth | One whole task either way: it was 1.5 times the gain wide. One task more or fewer: 0.86 wide, since equal workers then always need another round |
| What is listed | A fault whose excess and whose range both reach the bar | Any large excess: a rank with slack would be a fault in a job that it does not slow |
| Calls in a late rank's wake | No finding, but part of that rank's range, if they come and go with it, or few ranks have them all along | A finding with both readings: it led the answer ahead of the stall that had set it off |

## Wrong guesses

- **A margin of a tenth would do at both ends.** It held 195 of 199. A replay lacks the waits that a mend uncovers, so the low end has a sixth.
- **Calls that are slow in all of a group's steps are ordinary.** A server has no steps, so that hid a network that cost a third of the run.
- **Oversleeping may begin with any fault.** That hid a network which turned slow one step before a node did. Only a stall sets it off now.

## Scores

Each block was fresh when it ran, and its misses were then looked into. Width is the median, as a share of the true gain.

| Seeds | Costly faults found | Ranges that hold | Other gains within 10% | Width: polls, network, farms |
|---|---|---|---|---|
| 44000000..44000999 | 1,129 of 1,130 | 195 of 199 | 936 of 938 | 36%, 34%, 58% |
| 45000000..45001499 | 1,682 of 1,684 | 247 of 248 | 1,453 of 1,457 | 46%, 40%, 70% |
| 47000000..47000999 | 1,124 of 1,125 | 185 of 186 | 963 of 963 | 42%, 42%, 62% |
| 48000000..48000999 | 1,104 of 1,105 | 186 of 190 | 951 of 952 | 40%, 39%, 86% |

The block from 46000000 was stopped when it showed the second wrong guess. No clean job of the four had a fault.

## Left

The rows can tell some oversleeping from a slower link: a poll that failed after the message was due proves the link. The build
merges that poll away. Keeping it would name the network of seed 45000521.
