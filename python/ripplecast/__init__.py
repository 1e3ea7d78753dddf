"""Ripplecast's answers as pandas frames, from a cluster or a home.

with ripplecast.connect() as client:
    findings = client.run("ocean").findings()
    noisy = client.what_if("ocean", jitter="node=417,share=2%", seeds=8)
    print(noisy.prediction())
"""

from .client import Client, connect
from .run import Run
from .transport import Error

__all__ = ["Client", "Error", "Run", "connect"]
