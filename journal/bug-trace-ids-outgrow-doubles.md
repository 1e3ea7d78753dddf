# Trace ids outgrow a double (open)

An id is the trace's number above a random tag, and JSON has it as a number. Every temporary snapshot takes one. By arithmetic, 200 watched jobs use a million a day, so ids pass 2^53 after about a week.

A client that reads JSON numbers as doubles then rounds the tag, and sends back an id that no trace has. The command line and Python read integers exactly.

**Expected failure.** None. It was found by reading, and has not been reproduced.
