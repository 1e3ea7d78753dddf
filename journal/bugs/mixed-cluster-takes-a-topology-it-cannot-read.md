# A cluster amid an upgrade took a topology that it could not read

**Found by** a tester (a model) that had not written the code. With one of three servers upgraded, that one accepts a topology which only the new reader understands, such as one with `Nodes = ...`. `diagnose` then names no slow switch, without a note, and `--network switch=` fails. It mends once two are upgraded.

**Cause.** `check` in `server/src/topology.rs` parses by the new rules under protocol 7, while 0.7.0 does the work.

**Fix.** A server that stands by reads the topology itself, and then has a server of the working release open the upload first. That one's refusal is the reply.

**Rejected.** A copy of 0.7.0's grammar, which the next release would need again. Passing the whole call on: the client would not know the server that answers, and would stop sending straight to the holders.

**Cost.** One more call for such an opening, during an upgrade.

**Test.** `releases::a_release_keeps_the_work_and_its_say_on_topologies_…` in `crates/server`.
