"""A late inner rank of a scatter's tree holds its children, but not in the prediction.

Under MPICH, rank 2 of 4 passes the data on to rank 3. The control delays the root.
"""

from kit import MS, main, ms

DEPENDS_ON_TIMING = True


def check(home, control):
    predicted_ns, measured_ns = home.predict_and_measure("scatter", 0 if control else 2, busy=3)
    assert measured_ns > 300 * MS, f"the real delay cost only {ms(measured_ns)}"
    return (
        abs(predicted_ns - measured_ns) < 200 * MS,
        predicted_ns < 100 * MS,
        f"a prediction near the measured {ms(measured_ns)}",
        ms(predicted_ns),
    )


main(check)
