# Changes, really made

**The question.** The judge's programs show that the edits of the graph are right. Do the predictions hold for real programs, whose messages cross a real network? One machine has no placement, and a busy one no steady times.
