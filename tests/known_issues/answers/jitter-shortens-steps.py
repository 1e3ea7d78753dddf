"""A slower rank makes the mean step shorter, since it leaves start-up late.

Rank 1 only waits for rank 0 in the job's step. The control slows the step alone.
"""

from kit import MS, US, main, ms


def check(home, control):
    rows = [f"{rank},0,,compute,,0,{100 * MS},,,,,\n" for rank in range(2)]
    rows += [
        f"0,0,1,compute,,{100 * MS},{110 * MS},,,,,\n",
        f"0,0,1,send,,{110 * MS},{110 * MS + US},1,0,0,8,\n",
        f"1,0,1,recv,,{100 * MS},{110 * MS + 2 * US},0,0,0,8,\n",
    ]
    home.table("job", rows)
    run = home.json("run", "job", "--slow-compute", "rank=1,by=5%" + ",step=1" * control)
    change_ns = run["against_recording"]["mean_step"]["change_ns"]
    return change_ns >= 0, change_ns == -5 * MS, "a step that is no shorter", ms(change_ns)


main(check)
