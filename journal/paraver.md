# Importing Paraver traces

[Formats](../docs/formats.md) says what is read. These public traces from Extrae were tried. None is in the repository.

| Trace | Result |
|---|---|
| EPOCH on 16 ranks | 10,556 messages, none unmatched |
| EPOCH on 1 and 8 ranks, and three excerpts of LULESH | None unmatched |
| A program with OpenMP alone | Refused |

The fuzz target `paraver` ran 67,162 inputs in 121 s without a crash.
A message's record holds both of its ends, so a rank's ends come out of order. They are sorted in memory.
