# A batch is stored after its token was revoked (open)

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** a chunk that read 404 after `revoke`, and appeared once a paused collector went on. Its client got 401, and the true bytes then got 409.

**Cause.** `upload_chunks` checks the token before and after the write. `choose_and_save` in the store goes on in between, and even starts over, with no fence.

**No fix was tried,** and it has no expected failure yet.
