# A late greeting gave a server its old address back

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** A server moved. A greeting from before then reached the leader, which called the old address from then on.

**Cause.** A greeting set the address, whichever start had sent it.

**Fix.** A greeting carries its sender's card, and passes the check of [copies](copy-joins-original.md) first. It fails
that, since the later start answers.

**Test.** `histories::a_late_greeting_...` in `crates/control`.

**Cost.** None.
