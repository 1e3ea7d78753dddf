"""Times runs with no cuts or with one clock on many servers, at two round trips."""

from __future__ import annotations

from cluster import arguments, cluster, describe

ONE_CLOCK = "--jitter share=2%,pattern=coscheduled"
# A pattern, its events for each rank in a step, and a scenario. `split` has a cut every ten steps.
CASES = [
    ("split", 1200, "--jitter share=2%"),
    ("split", 1200, "--slow-comm region=halo,by=20%"),
    ("split", 1200, "--jitter node=17,share=2%"),
    ("split-uncut", 1200, "--jitter share=2%"),
    ("solver", 1550, ONE_CLOCK),
    ("coupled", 47, "--jitter share=2%"),
]


def main() -> None:
    parser = arguments(__doc__)
    parser.set_defaults(ranks=4096)
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--events", type=float, default=45e6)
    parser.add_argument("--round-trips-us", type=int, nargs="+", default=[100, 2000])
    parser.add_argument("--partitions", type=int, nargs="*", default=[], help="to compare with")
    options = parser.parse_args()
    for trip_us in options.round_trips_us:
        with cluster(options, options.servers, threads=1, delay_us=trip_us // 2) as site:
            for pattern, step_events in {case[:2]: None for case in CASES}:
                steps = max(1, round(options.events / options.ranks / step_events))
                size = f"--ranks {options.ranks} --steps {steps} --seed {options.seed}"
                site.call(f"generate {pattern} --name {pattern} {size}")
            for pattern, _, scenario in CASES:
                digests = set()
                for how in ["", *(f"--partitions {count}" for count in options.partitions)]:
                    runs = site.runs(f"{pattern} {scenario} {how}", options.repeats)
                    digests.add(runs[0].reply["digest"])
                    print(f"{trip_us} us, {pattern} {scenario} {how}: {describe(runs)}", flush=True)
                if len(digests) != 1:
                    raise SystemExit("the digest depends on the plan")


if __name__ == "__main__":
    main()
