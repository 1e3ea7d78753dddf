# Many running jobs leave a large cluster without a leader (open)

`benches/watching.py --jobs 200` starts its jobs within 10 s. On 300 one-core servers it failed in both tries, and most faults were never named.

| Commit | Ranks | Clients were given | What happened |
|---|---|---|---|
| 27020256 | 720,000 | The five voters | Elections began after 12 s, and there were 24. Sixty jobs never opened their traces. The cluster answered again once the load had ended |
| 00872b96 | 360,000 | Other servers | Uploads ended with "cannot reach a majority" |

**Cause.** Not traced. By reading, the voters get too much: each job looks up each copyset in a call of its own, a failed lookup is kept, and each snapshot asks every server.

**Tried,** between the two: no snapshot before a job's first chunk, paced reads of the catalogue, and lookups on a collector. That was not enough.

**Expected failure.** None. One machine has not shown it.
