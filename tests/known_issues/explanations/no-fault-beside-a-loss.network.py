"""A slower network that only one slow rank waits for is charged to that rank, and is no finding.

Rank 1 is twice as slow from step 4 on, and the network has 1% of its bandwidth in steps 11..13.
"""

from kit import ask, conclude, judged_table

findings = ask(judged_table(52004071), "diagnose")["findings"]
holds = any(it["kind"] == "communication" and it["first_step"] == 11 for it in findings)
conclude(holds, "a slower network from step 11", findings[0]["text"])
