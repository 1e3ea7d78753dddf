//! Tells whether a CPU quota holds a rank back. It throttles a control group, and leaves its affinity wide.

use std::fs;
use std::path::{Path, PathBuf};

/// The `cpu.stat` of each group around the rank that has a quota, with its first counts.
pub struct Quotas(Vec<(PathBuf, [u64; 2])>);

/// The periods in which a group has run, and those in which it was throttled.
fn periods(stat: &Path) -> Option<[u64; 2]> {
    let text = fs::read_to_string(stat).ok()?;
    let count = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
    Some([count("nr_periods ")?, count("nr_throttled ")?])
}

impl Quotas {
    pub fn of(process: u32) -> Self {
        let groups = fs::read_to_string(format!("/proc/{process}/cgroup")).unwrap_or_default();
        Self::within(Path::new("/sys/fs/cgroup"), &groups)
    }

    /// A container may have its own group at the top, under a path that it cannot see.
    fn within(top: &Path, groups: &str) -> Self {
        let stats = groups.lines().filter_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
            let top = match controllers {
                "" => top.to_owned(),
                _ => controllers.split(',').find(|&it| it == "cpu").map(|it| top.join(it))?,
            };
            Some(Path::new(group).ancestors().map(move |group| top.join(group).join("cpu.stat")))
        });
        let counted =
            |stat: PathBuf| periods(&stat).filter(|it| it[0] > 0).map(|first| (stat, first));
        Self(stats.flatten().filter_map(counted).collect())
    }

    /// Whether one has been throttled in most periods so far.
    pub fn hold_back(&self) -> bool {
        self.0.iter().any(|(stat, first)| {
            periods(stat).is_some_and(|now| {
                2 * now[1].saturating_sub(first[1]) > now[0].saturating_sub(first[0])
            })
        })
    }
}

#[test]
fn a_quota_of_any_group_around_the_rank_counts_once_it_throttles() {
    for (groups, folder) in
        [("0::/pod/job", "pod"), ("4:memory:/\n3:cpu,cpuacct:/docker/f00", "cpu")]
    {
        let top = tempfile::tempdir().unwrap();
        fs::create_dir(top.path().join(folder)).unwrap();
        let count = |periods, throttled| {
            let text = format!("usage_usec 7\nnr_periods {periods}\nnr_throttled {throttled}\n");
            fs::write(top.path().join(folder).join("cpu.stat"), text).unwrap();
        };
        count(100, 90);
        let quotas = Quotas::within(top.path(), groups);
        let verdicts = [(110, 91), (130, 111)].map(|it| (count(it.0, it.1), quotas.hold_back()).1);
        assert_eq!(verdicts, [false, true]);
    }
}
