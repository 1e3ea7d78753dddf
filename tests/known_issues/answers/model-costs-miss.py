"""`--costs model` with no change misses the recording's median step by 83%, on TraceR's stencil.

The control is MITgcm.
"""

from kit import TRACES, main


def check(home, control):
    home.text("import", TRACES / ("mitgcm-12" if control else "tracer-stencil4d-32"), "--name", "t")
    median = home.json("run", "t", "--costs", "model")["against_recording"]["median_step"]
    error = median["change_ns"] / median["base_ns"]
    return abs(error) < 0.1, 0.75 < error < 0.9, "the median step within 10%", f"{error:+.0%}"


main(check)
