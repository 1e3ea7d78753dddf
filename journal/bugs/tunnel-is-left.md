# An upload left a tunnel that had the server's own port

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** chunks and the token sent to other programs on the user's own machine, whose 200 was taken for an
acknowledgement.

**Cause.** The uploader compared only the text of two URLs, and `127.0.0.1` names another machine at each end of a
tunnel. It did not read a batch's reply.

**Fix.** A server without TLS names its boot and its network namespace, and the uploader uses the cluster's addresses
only if they are its own. A reply counts only if it acknowledges as many items as were sent.

**Test.** `door::an_upload_stays_on_a_tunnel_that_has_the_servers_own_port_and_believes_no_other_reply`.

**Cost.** None.
