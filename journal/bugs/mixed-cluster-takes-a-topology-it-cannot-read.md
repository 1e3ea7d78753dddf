# A cluster amid an upgrade takes a topology that it cannot read (open)

**Found by** a tester (a model) that had not written the code. With one of three servers upgraded, that one accepts a topology which only the new reader understands, such as one with `Nodes = ...`. `diagnose` then names no slow switch, without a note, and `--network switch=` fails. It mends once two are upgraded.

**Cause.** `check` in `server/src/topology.rs` parses by the new rules under protocol 7, while 0.7.0 does the work.

**No fix has been tried,** and there is no test yet.
