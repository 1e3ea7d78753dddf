"""A member that is away from a small non-blocking scan holds all others in the prediction.

Under MPICH, rank 0 of 4 holds only rank 2 in `MPI_Iscan`. Here rank 1 has the long work after
it, and in the control rank 2.
"""

from kit import MS, main, ms

DEPENDS_ON_TIMING = True


def check(home, control):
    predicted_ns, measured_ns = home.predict_and_measure("iscan", 0, busy=2 if control else 1)
    return (
        abs(predicted_ns - measured_ns) < 200 * MS,
        measured_ns < min(predicted_ns, 200 * MS),
        f"a prediction near the measured {ms(measured_ns)}",
        ms(predicted_ns),
    )


main(check)
