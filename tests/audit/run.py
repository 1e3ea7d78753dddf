#!/usr/bin/env python3
"""Checks a record of clients' calls, under load and faults, against PROMISES.md.

Exits with 0 if all held, 1 on a violation, and 2 if the audit broke or left a promise unchecked.
README.md has the rest.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

from scenes import SCENES
from tools import pmap, say

HERE = Path(__file__).resolve().parent
# No mount, firewall rule or server outlives its scene.
UNSHARE = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]


def play(asked, scene, seed):
    folder = asked.folder.resolve() / scene
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    options = {
        "binary": asked.binary.resolve(),
        "earlier": asked.earlier and asked.earlier.resolve(),
    }
    options.update(folder=folder, seed=seed, seconds=asked.seconds)
    command = [*UNSHARE, sys.executable, "-B", HERE / "scenes.py"]
    with open(folder / "log", "w") as log:
        subprocess.run([*command, json.dumps(options, default=str)], stdout=log, stderr=log)
    if not (folder / "result.json").exists():
        say(scene, "broke:", (folder / "log").read_text()[-2000:])
        sys.exit(2)
    result = json.loads((folder / "result.json").read_text())
    counts = {what: n for what, n in result["counts"].items() if not what.startswith("fault:")}
    say(f"{scene}, seed {seed}:", ", ".join(f"{n} {what}" for what, n in counts.items()))
    for promises, what, times in result["broken"]:
        say(f"  BROKEN {promises}, {times} times: {what}")
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="gets a folder for each scene, which is emptied")
    parser.add_argument("scenes", nargs="*", help=f"by default all of: {' '.join(SCENES)}")
    parser.add_argument("--earlier", type=Path, help="the last release's binary, for upgrades")
    parser.add_argument("--seed", type=int, default=0, help="of the first scene's faults")
    parser.add_argument("--seconds", type=int, default=150, help="of faults in each scene")
    parser.add_argument("--jobs", type=int, default=1, help="scenes at once")
    parser.add_argument("--same-reference", action="store_true", help="use the one in the folder")
    asked = parser.parse_intermixed_args()
    scenes = asked.scenes or list(SCENES)
    if unknown := set(scenes) - set(SCENES):
        parser.error(f"there is no scene {' '.join(unknown)}")
    if {"upgrade", "handover"} & set(scenes) and not asked.earlier:
        parser.error("the scenes `upgrade` and `handover` need --earlier")
    results = []
    if not asked.same_reference:
        results.append(play(asked, "reference", 0))
        if results[0]["counts"].get("errors of the audit"):
            return 2

    seeds = {scene: asked.seed + k for k, scene in enumerate(SCENES)}
    results += pmap(lambda scene: play(asked, scene, seeds[scene]), scenes, asked.jobs)
    held, broken = Counter(), Counter()
    for result in results:
        held.update(result["held"])
        for promises, _, times in result["broken"]:
            broken.update(dict.fromkeys(promises.split(), times))
    audited = (HERE / "PROMISES.md").read_text().split("\n## Checked elsewhere")[0]
    promises = re.findall(r"^\| ([A-Z]\d+) ", audited, re.MULTILINE)
    assert set(held + broken) <= set(promises), set(held + broken) - set(promises)
    unchecked = [it for it in promises if not held[it] and not broken[it]]
    print("Held:", ", ".join(f"{it} {held[it]}" for it in promises if held[it] and not broken[it]))
    print("Broken:", ", ".join(f"{it} {n} of {n + held[it]}" for it, n in broken.items()) or "none")
    print("Not checked:", " ".join(unchecked) or "none")
    has_errors = any(it["counts"].get("errors of the audit") for it in results)
    return 1 if broken else 2 if has_errors or (unchecked and not asked.scenes) else 0


if __name__ == "__main__":
    sys.exit(main())
