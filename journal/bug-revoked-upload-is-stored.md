# A revoked token still stored bytes

**Found by** a tester of the operator's tools (a model) that had not written the code. The project's own records knew of
the first second.

**Showed as** a batch whose body came 20 s after `revoke` returned. It got 401, but was stored, and the right chunk got
409.

**Cause.** The token was checked before the body was read, by a word of the leader that could be a second old, and next
only after the save.

**Fix.** The leader is asked once the whole body has arrived, and before anything is stored.

**Left.** A batch that had wholly arrived and passed that check before the revocation may be stored and still get 401.
It was sent with a valid token.

**Test.** `door::a_body_that_ends_after_its_token_is_revoked_is_not_stored`.

**Cost.** One more round trip to the leader for each batch with a token other than the first. Batches on one server
share it.
