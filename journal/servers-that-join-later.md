# Servers that join later

**Problem.** A trace's placement is fixed when it is built. A server that joined later took a task only after 0.25 s with nothing to do, and fetching a program takes longer than simulating it. So a larger cluster ran its stored traces no faster.

| Design | Outcome |
|---|---|
| Move the tiles, and store a new placement | Not built. It moves 2.5 bytes an event of every stored trace, and every reader and repair would have to follow two placements meanwhile |
| Plan over all servers at once, and keep what is fetched | Not built. The first runs after a cluster grows would be about twice as slow as before it |
| **Copy programs and inputs to a wider placement, and plan by that once all are there** | Built |

The stored placement stays the only source of tiles, so nothing can be lost with a copy, and no format changes. Only traces that are run get spread. One holder keeps the wider placement in memory, so a run of an outgrown trace pays one round trip more,
and other runs nothing.

On six local servers, a trace of three was spread within 0.4 s of the first run after they had joined, and the next run used all six. Its gain in time was not measured.
Traces with under four cuts a server, and questions, are not spread.
