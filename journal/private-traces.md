# Private traces

**Problem.** Any user's token could list, export or `restep` any trace. An upload token, which any user
may make for any name, also showed the report of whichever trace had that name.

## Where the check goes

| Option | Why not, or why |
|---|---|
| A layer that checks names in the path | Traces are also named in queries (`diff`, `compare`) and bodies, and `nodes` names none. The name could change hands between the layer and the handler |
| A filtered copy of the catalogue for each request | It costs time for every trace stored, and a count of copies or a sweep that got such a copy would take others' data for deleted |
| **Lookups that take the caller** | Chosen. `Caller::can_see` is the rule, `visibility.rs` has the lookups, and clippy bans the unchecked lookup by name in the server |

Builds and runs need unchecked lookups by id, so types alone cannot close the gap. A test does: it reads
`/openapi.json`, and a stranger puts a trace's name, id and run into every parameter and field. Each reply must be
the same before that trace exists and after. It takes about 4 s. It found that discarding an upload answered otherwise for
another's trace than for none, which reading the routes had missed.

## Whose groups

A trace keeps the groups of the token that made it. Looking up the owner's present tokens would follow a user
who moves, but once those expired the user would have no group, and their traces would open to all who have none.
A derived trace takes its source's groups, or a member of two groups would pass it from one to the other.

Names stay shared by all users, since released commands name a trace by one word. So a name that is taken can be seen to be.
