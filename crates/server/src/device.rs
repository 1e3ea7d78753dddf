//! Tells a disk from a clone of it, which has the same file system and the same inodes.

use std::fs;
use std::path::Path;

use rustix::fs::{major, minor};

/// Where Linux shows what stays with a disk or volume that is attached elsewhere.
const SERIALS: [&str; 7] =
    ["wwid", "device/wwid", "serial", "device/serial", "dm/uuid", "md/uuid", "loop/backing_file"];

/// A hash of the serial. It is 0 if the device has none, or is no block device.
pub(crate) fn mark(device: u64) -> u64 {
    mark_in(Path::new(&format!("/sys/dev/block/{}:{}", major(device as _), minor(device as _))))
}

fn mark_in(entry: &Path) -> u64 {
    let disk = if entry.join("partition").exists() { entry.join("..") } else { entry.to_owned() };
    let mut serials = SERIALS.iter().filter_map(|name| fs::read(disk.join(name)).ok());
    let hash = serials.find(|it| !it.trim_ascii().is_empty()).map(|it| blake3::hash(&it));
    hash.map_or(0, |hash| u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_has_its_disks_mark_under_any_name_and_a_clone_has_another() {
        let sys = tempfile::tempdir().unwrap();
        let attach = |disk: &str, serial: &str| {
            let (partition, link) =
                (sys.path().join(disk).join("1"), sys.path().join(format!("{disk}1")));
            fs::create_dir_all(&partition).unwrap();
            fs::write(partition.join("partition"), "1\n").unwrap();
            fs::write(sys.path().join(disk).join("serial"), serial).unwrap();
            std::os::unix::fs::symlink(partition, &link).unwrap();
            mark_in(&link)
        };
        let original = attach("vda", "volume-1\n");
        assert_eq!(attach("vdb", "volume-1\n"), original);
        assert_ne!(attach("vdc", "volume-2\n"), original);
        assert_eq!(attach("vdd", "\n"), 0);
    }
}
