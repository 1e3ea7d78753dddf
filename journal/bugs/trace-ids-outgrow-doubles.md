# Trace ids outgrew a double (fixed)

An id is the trace's number above a random tag of 30 bits, and JSON has it as a number. Every temporary snapshot takes one. By arithmetic, 200 watched jobs use a million a day, so ids passed 2^53 after about a week.
A client that reads JSON numbers as doubles then rounded the tag, and sent back an id that no trace has. It was found by reading.

| Option | Verdict |
|---|---|
| Ids as text in JSON | Breaks programs written for 0.4.0. Text only past 2^53 would break them a week after they were tested |
| A second field with the text | Leaves `id` wrong |
| Numbers of their own for snapshots | The store compares ids to tell which traces a fault concerns, and snapshots' ids are in replies too |
| Shorter tags in stored ids | Changes the names of packs, and weakens what keeps two histories' data apart |
| A shorter id for clients alone | Chosen. Nothing that is stored changes |

The first four million traces show their stored id. Later ones show 2^52 plus their number above the first 18 bits of the tag, which is below 2^53 for all 17 billion numbers that an id can have.
The catalogue knows each number's tag, so it takes that back, also for a deleted trace. A client that outlives a restore meets another trace under its id once in 262,144 times, if it also sends no `Ripplecast-Cluster`.

**Test.** `ids_fit_a_double_however_many_traces_a_cluster_has_had` in `crates/server/tests` restores aged catalogues, and passes every id through a double.
