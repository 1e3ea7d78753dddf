# Paraver's roots, shares, orders and names were misread

**Found by** testers of the connectors (models) that had not written the code, with made-up files after Extrae's source.

| Showed as | Cause | Now |
|---|---|---|
| The wrong root of a gather or scatter on a sub-communicator | Extrae flags the task whose world rank is the root's place | The root is the one member with a root's size, or else the member in the flagged place |
| 0 bytes for a call in place | Only the size of the unused buffer was read | The other size, divided by the members |
| A root that waits for a member with nothing to give | A size of 0 was taken for unknown | It is a share of nothing where shares vary, unless all members have it, as in place |
| A reduce-scatter that is too large by the number of ranks | The whole vector was read | What the member gets |
| A scan that waits for the wrong ranks | The communicator's order was not kept | It is |
| Different C++ functions as one region | A name was cut at its first bracket | It loses only its arguments |

A size of 0 in a collective of equal shares stays unknown: with `EXTRAE_MPI_SIZE_UNIT`, which a trace does not show, Extrae rounds small sizes down to it.

**Tests.** `crates/formats/tests/formats/extrae.rs`.

**Cost.** Each communicator's members are kept in memory during the import.
