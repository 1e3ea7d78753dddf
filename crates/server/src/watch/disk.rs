//! Notices when a look's read of this server's own disk hangs. The server still answers pings then, and
//! the thread cannot be stopped, so its work is given up and done again from other holders' copies.

use std::thread::ThreadId;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const HANGS_AFTER: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// The reads that are under way, each with when it began.
#[derive(Default)]
pub(super) struct Disk(Mutex<Vec<(ThreadId, Instant)>>);

impl Disk {
    pub fn hangs(&self) -> bool {
        self.0.lock().first().is_some_and(|(_, began)| began.elapsed() > HANGS_AFTER)
    }

    /// None while an earlier read hangs.
    pub fn read<T>(&self, read: impl FnOnce() -> Option<T>) -> Option<T> {
        if self.hangs() {
            return None;
        }
        let thread = std::thread::current().id();
        self.0.lock().push((thread, Instant::now()));
        let found = read();
        self.0.lock().retain(|it| it.0 != thread);
        found
    }

    /// Resolves once a read hangs that began after this call.
    pub async fn hang(&self) {
        let since = Instant::now();
        let hangs = |(_, began): &(_, Instant)| *began >= since && began.elapsed() > HANGS_AFTER;
        while !self.0.lock().iter().any(hangs) {
            sleep(CHECK_EVERY).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn work_is_given_up_and_the_disk_left_alone_while_a_read_hangs() {
    let (disk, (begin, begun), (end, ended)) =
        (Disk::default(), std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    let (disk, runtime) = (std::sync::Arc::new(disk), tokio::runtime::Handle::current());
    let mut hang = Box::pin(disk.hang());
    assert!(futures::poll!(&mut hang).is_pending());
    let own = disk.clone();
    let reader = std::thread::spawn(move || {
        let _paused_clock = runtime.enter();
        own.read(|| begin.send(()).ok().and(ended.recv().ok()))
    });
    begun.recv().unwrap();
    assert_eq!(disk.read(|| Some(1)), Some(1));
    hang.await;
    assert_eq!(disk.read(|| Some(1)), None);
    drop(end);
    reader.join().unwrap();
    assert_eq!(disk.read(|| Some(1)), Some(1));
}
