# Stranded traces

Release 0.2.0 refused a rank whose partners went on exchanging messages with it after its last event. An upgrade
builds every graph again, so the rule also met stored traces, and 6 of 22 could no longer be opened. One was a
job that ended normally with two sends unread.

The rule was wrong about those: a message that was received must have been sent, but one that was sent need not
be read. It now refuses on the first and warns of the second. My first version also let through a marked trace
whose ranks all stop between a send and a receive, and an existing test caught that.

The other five were tables that a new import should refuse, so mending the rule is not enough.

| Option | Outcome |
|---|---|
| Rebuild them as `--partial` | Rejected. It trims, so the trace would not open whole |
| Store the version of the rules with each trace | Rejected. Every old rule would stay in the code for good |
| Keep old graphs until the new one is built | Not enough. The engine reads one version of tiles |
| Turn refusals into warnings for a trace that any release has built | Chosen |

A cycle, or collectives that do not line up, cannot be waived, since there is no graph to build. Then the name
stands for the last as-recorded run, which keeps its summaries. The failure names the release that made it, so
each later release tries exactly once. Retrying every failure at each start would bring back builds that kill servers.
