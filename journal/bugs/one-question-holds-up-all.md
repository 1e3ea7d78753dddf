# One question held up other users', or starved as background work

**Found by** a tester (a model) that had not written the code. Beside one user's long `diagnose`, another's took 24 s for 0.2. A `diagnose` that was asked once the server had begun it unasked had no answer after 48 s.

**Causes.** One question could count for all of its queue, which stretched by only a half. And identical work shared one computation whatever its urgency, so a user waited for threads at idle priority.

**Fixed.** The queues of questions and of their shares stretch for further users, to three quarters of the room, and nothing counts for over half of that. A `Memo` knows how urgent each computation is, and a more urgent request begins its own. That holds for all caches, since a question would otherwise join the background's loss table or windows next.

**Cost.** What the background had begun is done twice. Its memory stays reserved until it ends, so on a server with room for only one such question a user still waits for it.

**Tests.** `desk::tests::no_question_waits_for_another_users_or_for_the_same_in_the_background`, and the memo's `no_request_waits_for_a_less_urgent_one`.
