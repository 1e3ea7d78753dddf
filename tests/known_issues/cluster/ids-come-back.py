"""After a restore, the name of a run that was lost goes to another. The control has no restore."""

import shutil

import kit


def check():
    kit.cli("generate ring --ranks 4 --steps 3 --name t").must()
    kit.cli("wait t").must()
    shutil.copytree("home", "backup")
    lost = kit.cli("run t --slow-compute by=10%").must()
    if not kit.CONTROL:
        shutil.rmtree("home")
        shutil.move("backup", "home")
    other = kit.cli("run t --slow-compute by=50%").must()
    got = f"{lost['run']} and {other['run']}"
    return lost["run"] != other["run"], "two names for two different runs", got


kit.main(check)
