//! Looks at a rank's other threads, to see when one of them is at a disk.
//!
//! A thread that reads or writes in small pieces is found waiting for the disk at only some looks,
//! and in the kernel at the rest. So all of a stretch counts in which it was found waiting, and
//! neither slept nor ran its own code for a tick.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use ripplecast_trace::Nanos;

use crate::spans::Spans;
use crate::watch::{field, read};

/// Looking at a thread takes some microseconds, so many are looked at in turn.
const WORKERS_A_LOOK: usize = 16;
const MAX_WORKERS: usize = 512;
const LEAST_PAUSE: Nanos = Nanos(10_000_000);

struct Worker {
    stat: File,
    user_ticks: Option<usize>,
    /// When its current stretch began, and whether that is one of I/O.
    since: Nanos,
    is_at_disk: bool,
}

impl Worker {
    /// False if it has ended.
    fn look(&mut self, now: Nanos) -> bool {
        let mut buffer = [0; 512];
        let stat = read(Some(&self.stat), &mut buffer);
        let before = std::mem::replace(&mut self.user_ticks, field(stat, 14));
        if !stat.starts_with(['D', 'R']) || before.is_some() && before != self.user_ticks {
            (self.since, self.is_at_disk) = (now, false);
        }
        self.is_at_disk |= stat.starts_with('D');
        !stat.is_empty()
    }
}

#[derive(Default)]
pub struct Workers {
    folder: PathBuf,
    main_thread: u32,
    /// Those that are looked at next come first.
    all: VecDeque<Worker>,
    /// How many threads there were when these were listed.
    listed: usize,
    looked: Option<Nanos>,
    /// Up to when time at a disk has been counted.
    counted: Nanos,
}

impl Workers {
    pub fn new(folder: &Path, main_thread: u32) -> Self {
        Self { folder: folder.into(), main_thread, ..Self::default() }
    }

    fn list(&mut self, since: Nanos) {
        let main = self.folder.join(self.main_thread.to_string());
        let all = fs::read_dir(&self.folder).into_iter().flatten().flatten().map(|it| it.path());
        let open = |path: PathBuf| {
            Some(Worker {
                stat: File::open(path.join("stat")).ok()?,
                user_ticks: None,
                since,
                is_at_disk: false,
            })
        };
        self.all.clear();
        self.all.extend(all.filter(|it| *it != main).take(MAX_WORKERS).filter_map(open));
    }

    /// The rank has so many `threads` now.
    pub fn look(&mut self, now: Nanos, threads: usize, at_disk: &mut Spans) {
        let since = *self.looked.get_or_insert(now);
        if now - since < LEAST_PAUSE {
            return;
        }
        self.looked = Some(now);
        if std::mem::replace(&mut self.listed, threads) != threads {
            self.list(since);
        }
        for _ in 0..self.all.len().min(WORKERS_A_LOOK) {
            let worker = &mut self.all[0];
            // If it has ended, another may have begun.
            self.listed = if worker.look(now) { self.listed } else { 0 };
            if worker.is_at_disk {
                // It stays in front, so that the next look finds it again.
                let from = worker.since.max(std::mem::replace(&mut self.counted, now));
                return at_disk.add(from..now, (now - from).0 as u64);
            }
            self.all.rotate_left(1);
        }
    }
}
