# Rolling upgrades

## The problem

Every upgrade needed a full stop. With three of five servers upgraded from 0.4.0 the cluster answered nothing, and said that it could not tell its disk from an old copy.

Each release so far has changed the graph, the model and most messages of builds and runs. All are postcard, which has no field names. So a rule such as "keep every message compatible" would be broken by the very next release.

## Options

| Option | Verdict |
|---|---|
| A self-describing encoding, and all messages compatible | Not built. It does nothing for a new model: two engines in one run would give a result that neither gives alone |
| Each release carries the last one's engine, until the operator finishes the upgrade | Not built. It doubles the largest crates, for a few minutes a year |
| Both releases lead jobs, each on its own servers | Not built. A trace has one graph, so they would take turns at building it again |
| One *working release* does all builds, runs and questions, and the other servers pass clients' calls on | Chosen |

The choice leaves a small protocol that must last: Raft, the catalogue, the store and the reading of tiles. Everything else is refused between releases by the network layer, so nobody has a version to remember.
It costs half of the cores at the middle of an upgrade.

The work moves when the new release has more servers. Moving it at the first would leave one server with everything, and at the last would leave one too.
It does not move back while any server has the new release, since the old may not read what that has published.

Calls are passed on through a tunnel between the two servers. A redirect would fail `curl` without `-L`, and a 503 would fail a client that knows one address.

## No command finishes an upgrade

The plan was one, so that an operator could go back until then. But once the work has moved, runs are published in the new formats, and going back is no longer safe whatever the protocol says.
So the command would promise nothing, and could be forgotten. The protocol goes up by itself when the last member has it. A server that is down holds it back until it returns or is forgotten.

## Where 0.4.0 meets this release

0.4.0 gives one refusal for another secret and another version. This release has two new ones, so the old one now identifies an old server. Calls, `/readyz`, the log and `cluster status` then name it, with the cure.

## The guard

`upgrade::shapes` decodes made-up values of each lasting type, and compares the fields that it was asked for with a file. The list of messages comes from a running server's handlers, so none can be left out.
`serde-reflection` does much the same, but it files types under their bare names, so that two kinds of `Result` clash, and needs each nested enum listed by hand. I read its source and did not try it.
The guard sees encodings, and not a change of meaning.

## Checked

`ripplecast-seeded upgrades` and a test of five real servers run the fault harness's load while this code, under the next number, replaces itself.
A build with the model's version raised also replaced five servers under TLS, beside six clients. All 539 calls succeeded, 100 of them with no retry, and the slowest took 1.1 s. Its engine was the same, and no new layout of a graph was tried.
