//! Clients that upload, run and ask at once, and judge nothing: they only record.

mod chunks;
mod derived;
mod runs;
mod stale;
mod tokens;
mod user;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use ripplecast_api::{Client, ClientConfig};

pub use self::user::{Trace, User};
use crate::history::History;
use crate::menu::{Size, Workload};

/// What the clients of one trial share.
#[derive(Default)]
pub struct Team {
    stopping: AtomicBool,
    news: Mutex<VecDeque<stale::News>>,
}

pub struct Load {
    history: Arc<History>,
    team: Arc<Team>,
    threads: Vec<JoinHandle<()>>,
}

impl Load {
    pub fn start(
        config: &ClientConfig,
        history: Arc<History>,
        size: Size,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let client = &Client::new(config)?;
        let mut load = Self { history, team: Arc::default(), threads: Vec::new() };
        let mut rng = Rng::with_seed(seed);
        let mut spawn = |work: Box<dyn FnOnce(User) + Send>| {
            if size == Size::Tiny && rng.bool() {
                return;
            }
            let user = User::new(client, load.history.clone(), rng.fork(), load.team.clone());
            load.threads.push(std::thread::spawn(move || work(user)));
        };
        let workloads = Workload::all(size);
        for own in workloads.chunks(2).map(<[_]>::to_vec) {
            spawn(Box::new(move |user| runs::keep_running(user, &own)));
        }
        if size == Size::Long {
            let split = workloads[1].clone();
            spawn(Box::new(move |user| runs::keep_sweeping(user, &split)));
        }
        let smallest = if size == Size::Tiny { size } else { Size::Small };
        let (lasting, passing) = (workloads[0].derived(), Workload::all(smallest).swap_remove(0));
        spawn(Box::new(move |user| runs::keep_importing(user, &workloads[1..])));
        spawn(Box::new(chunks::keep_uploading));
        spawn(Box::new(chunks::keep_uploading));
        spawn(Box::new(move |user| derived::keep_deriving(user, &lasting, &passing)));
        let config = config.clone();
        spawn(Box::new(move |user| tokens::keep_revoking(user, &config)));
        for index in 0..client.servers().len() {
            let url = client.servers()[index].clone();
            spawn(Box::new(move |user| stale::keep_asking(user.pinned(&url))));
        }
        if size == Size::Tiny && seed.is_multiple_of(8) {
            spawn(Box::new(move |user| runs::flood(user, &Workload::all(size)[1])));
        }
        Ok(load)
    }

    /// Lets the clients finish, read back all that they were promised, and delete what they made.
    pub fn finish(self, limit: Duration) {
        self.team.stopping.store(true, Ordering::Relaxed);
        let ended = || self.threads.iter().all(JoinHandle::is_finished);
        if self.history.expect("the clients finish", limit, ended) {
            self.threads.into_iter().for_each(|thread| thread.join().expect("a client has a bug"));
        }
    }
}
