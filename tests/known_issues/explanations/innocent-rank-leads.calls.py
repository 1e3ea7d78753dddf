"""Ordinary transfers become a finding on one rank, since longer work hides them in the last steps.

All ranks drift to 60% slower, and the network never changes.
"""

from kit import ask, conclude, judged_table

findings = ask(judged_table(52001733), "diagnose")["findings"]
invented = [it["text"] for it in findings if it["kind"] == "communication" and it["steps"]]
conclude(not invented, "no finding of slower calls", invented)
