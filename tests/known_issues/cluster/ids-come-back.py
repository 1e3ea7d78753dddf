"""After a rollback in place, a lost run's name goes to another. The control has no rollback."""

import shutil
from pathlib import Path

import kit


def check():
    kit.cli("generate ring --ranks 4 --steps 3 --name t").must()
    kit.cli("wait t").must()
    shutil.copytree("home", "backup")
    lost = kit.cli("run t --slow-compute by=10%").must()
    if not kit.CONTROL:
        for file in [it for it in Path("home").rglob("*") if it.is_file()]:
            file.unlink()
        shutil.copytree("backup", "home", dirs_exist_ok=True)
    other = kit.cli("run t --slow-compute by=50%").must()
    got = f"{lost['run']} and {other['run']}"
    return lost["run"] != other["run"], "two names for two different runs", got


kit.main(check)
