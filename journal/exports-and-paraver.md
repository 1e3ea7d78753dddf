# Exports and Paraver traces on several threads

**The problem.** `export` of 10 million events took 10 s, and a Paraver trace was read at 57 MB a second. A profile showed one thread doing nearly all of each.

**Exports.** Five sixths of the time went to spelling cells: the CSV library's look at every byte, and for Parquet four hashes of texts a row and the library's dictionaries.
A rank repeats few kinds of events, so rows now name a kind whose cells are spelled once. A group of rows is encoded while the next one fills: CSV by pieces, and Parquet by columns.
The CSV has the same bytes as before, and pyarrow reads the same table from the Parquet. Its `op`, `region` and `request` have no statistics now.

On a busy machine, the CPU time for 9.7 million events of `ocean` fell from 6.7 to 3.8 s for CSV, and from 9.5 to 5.8 s for Parquet. That is the gain of the kinds; the threads only shorten the wait.

Not tried: Arrow's writer, which takes dictionaries as they are, and would spare the tenth that goes to counting references to texts. It would add a large dependency.

**Paraver.** 15% of an import was `memcmp` on the empty name, which each row looked up under a lock, and 8% `memmove` of single bytes as values were put aside. Both are gone.
Lines are parsed on a second thread, which also inflates them, and bins of ranks become rows side by side unless they are large. These four were not measured apart.

**Whole commands,** one run each on a shared machine of 32 cores, in seconds. The aims of 1.5 s and 300 MB a second are not shown to be met.

| | 0.6.0 | Now |
|---|---|---|
| `export` of 9.7 million events as CSV | 5.5 | 2.2 |
| As Parquet | 9.3 | 2.0 |
| `import` of 267 MB of Paraver, with its build | 9.9 | 2.5 |

What is left of an export is mostly the one thread that replays the run and decodes its chunks.
