"""Plants faults in traces with the engine, and scores what `diagnose` and `why` say of them.

    planted.py target/release/ripplecast 0..29 spool/ 'mitgcm-12 --step-region forward_step_'

Each seed gives one fault in each trace. A trace is what `import` takes, with its flags, or the
words of `generate` with `generate` first. The fault's prediction is exported and imported as a new
trace, so its cost is exact and the noise is the recording's own. Prints each miss with the commands
that repeat it, and fails if a target is missed. planting/rules.py has the rules.

With --checker, the judge also checks every claim about each trace, clean and planted.
"""

from __future__ import annotations

import argparse
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path

from planting.faults import KINDS, Planted, plant
from planting.product import CommandFailed, Home, Json, Recording
from planting.rules import CHECKS, WITHIN, score

# The share of faults that may miss each check. The others allow none.
ALLOWED = {"named": 0.01, "priced": 0.05, "held": 0.02}


@dataclass
class Trial:
    trace: str
    kind: str
    # For each check that applies, what is wrong, or nothing.
    checks: dict[str, str] = field(default_factory=dict)


def findings_text(diagnosis: Json) -> list[str]:
    return [
        f"  {own['gain_ns'] / 1e6:10.1f} ms  {own['kind']}: {own['text'][:200]}"
        for own in diagnosis["findings"]
    ]


def print_miss(clean: Recording, seed: int, fault: Planted, trial: Trial, diagnosis: Json) -> None:
    commands = [
        shlex.join([*clean.words, "--name", "clean"]),
        shlex.join(["run", "clean", *fault.flags]),
        f"export {fault.run} -o planted.csv",
        "import planted.csv --name planted",
        "diagnose planted",
    ]
    print(
        f"\n{clean.name}, seed {seed}: {fault.kind}, costs {fault.cost_ns / 1e6:.1f} ms "
        f"({fault.cost_ns / fault.total_ns:.1%})",
        *(f"not {check}: {wrong}" for check, wrong in trial.checks.items() if wrong),
        *findings_text(diagnosis),
        "export RIPPLECAST_HOME=$(mktemp -d); R=" + shlex.quote(str(clean.home.binary)),
        "; ".join(f"$R {command}" for command in commands).replace(fault.run, "run-2"),
        sep="\n    ",
        flush=True,
    )


def try_seed(
    clean: Recording, seed: int, kinds: list[str], scratch: Path, checker: Path | None
) -> Trial | None:
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        home = Home(clean.home.binary, Path(folder) / "home")
        shutil.copytree(clean.home.folder, home.folder)
        fault = plant(home, clean, seed, kinds)
        if fault is None:
            return None
        table, trial = Path(folder) / "planted.csv", Trial(clean.name, fault.kind)
        diagnosis: Json = {"findings": []}
        try:
            home.ask("export", fault.run, "--output", table)
            moved_ns = home.ask("import", table, "--name", "planted")["total_ns"] - fault.total_ns
            if abs(moved_ns) > fault.cost_ns / 100:
                raise CommandFailed(f"export and import changed the run's length by {moved_ns} ns")
            diagnosis = home.ask("diagnose", "planted")
            trial.checks = score(home, clean, fault, diagnosis)
            trial.checks["true"] = false_claims(checker, home.binary, [table])
        except CommandFailed as error:
            trial.checks = dict.fromkeys(CHECKS, str(error))
    if any(trial.checks.values()):
        print_miss(clean, seed, fault, trial, diagnosis)
    return trial


def false_claims(checker: Path | None, binary: Path, imported: Sequence[object]) -> str:
    """Takes what follows `import`."""
    if checker is None:
        return ""
    command = [str(checker), "check", str(binary), *map(str, imported)]
    done = subprocess.run(command, capture_output=True, text=True)
    return (done.stdout + done.stderr).strip()[:2000] if done.returncode else ""


def check_clean(clean: Recording, checker: Path | None) -> bool:
    """Whether the claims about an imported trace hold."""
    is_imported = clean.words[0] == "import"
    wrong = false_claims(checker if is_imported else None, clean.home.binary, clean.words[1:])
    if wrong:
        print(f"\n{clean.name}, with no fault: {wrong}", flush=True)
    return not wrong


def print_counts(trials: list[Trial]) -> None:
    for title in "kind", "trace":
        rows: dict[str, list[Trial]] = defaultdict(list)
        for trial in trials:
            rows[getattr(trial, title)].append(trial)
        print(f"\n| Misses by {title} | Faults | Not", " | Not ".join(CHECKS), "|")
        print("|---" * (2 + len(CHECKS)) + "|")
        for name, row in [*sorted(rows.items()), ("All", trials)]:
            misses = Counter(check for own in row for check, wrong in own.checks.items() if wrong)
            print(f"| {name} | {len(row)} |", " | ".join(str(misses[it]) for it in CHECKS), "|")


def meets_targets(trials: list[Trial]) -> bool:
    misses = Counter(check for own in trials for check, wrong in own.checks.items() if wrong)
    return all(count <= ALLOWED.get(check, 0) * len(trials) for check, count in misses.items())


def seeds(text: str) -> range:
    first, _, last = text.partition("..")
    return range(int(first), int(last or first) + 1)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path)
    parser.add_argument("seeds", type=seeds, help="such as 0..29 with both ends included, or one")
    parser.add_argument("traces", nargs="+")
    parser.add_argument("--kind", action="append", choices=KINDS, help="only such faults")
    parser.add_argument("--jobs", type=int, default=4, help="each keeps one table in TMPDIR")
    parser.add_argument("--checker", type=Path, help="the ripplecast-judge binary")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(given.jobs) as pool:
        scratch, binary, kinds = Path(folder), given.binary.resolve(), given.kind or KINDS
        homes = [Home(binary, scratch / str(number)) for number in range(len(given.traces))]
        recordings = list(pool.map(Recording.load, homes, given.traces))
        cleans = [pool.submit(check_clean, clean, given.checker) for clean in recordings]
        tasks = product(recordings, given.seeds)
        started = [
            pool.submit(try_seed, clean, seed, kinds, scratch, given.checker)
            for clean, seed in tasks
        ]
        tried = [own.result() for own in started]
        are_true = all(own.result() for own in cleans)
    trials = [trial for trial in tried if trial]
    print_counts(trials)
    print(f"\nPrices and lost_ns are held to {WITHIN:.0%} of the cost.")
    print(f"{len(tried) - len(trials)} seeds gave no fault that costs enough.")
    if not given.checker:
        print("Claims were not checked, for want of --checker.")
    sys.exit(not (trials and are_true and meets_targets(trials)))


if __name__ == "__main__":
    try:
        main()
    except CommandFailed as failure:
        sys.exit(str(failure))
