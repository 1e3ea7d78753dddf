"""An upload token that an admin makes for another user never expires, though the admin's does.

In the control it is for the admin.
"""

import kit


def check():
    cluster = kit.Cluster(2)
    maker = cluster.cli("access token --user temp --admin --expires 1h").must()
    words = "access token --upload job" + ("" if kit.CONTROL else " --user bob")
    made = kit.cli(words, {**cluster.client(), "RIPPLECAST_TOKEN": maker["token"]}).must()
    due, got = maker["expires_at"], made["expires_at"]
    return got is not None and got <= due, f"a token that expires by {due}", got


kit.main(check)
