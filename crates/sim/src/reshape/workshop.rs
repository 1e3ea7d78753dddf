//! Where the work on a changed graph gets its memory and its threads. None is done anywhere else.

use rayon::ThreadPool;
use ripplecast_tile::GraphPlan;

use super::Reshaper;
use crate::SimError;

/// What a window takes while it is being edited, and while it is only read.
const EDITING_BYTES_PER_EVENT: u64 = 120;
const READING_BYTES_PER_EVENT: u64 = 30;

/// What is done to a whole window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handling {
    Read,
    Edit,
}

impl Handling {
    fn bytes(self, events: u64) -> u64 {
        match self {
            Self::Read => events * READING_BYTES_PER_EVENT,
            Self::Edit => events * EDITING_BYTES_PER_EVENT,
        }
    }

    /// What it takes for the largest window of a recorded graph.
    pub fn most_bytes(self, recorded: &GraphPlan) -> u64 {
        self.bytes(recorded.windows.iter().map(|window| window.weight()).max().unwrap_or(0))
    }
}

pub trait Workshop: Send + Sync {
    fn threads(&self) -> usize;

    /// Calls `work` once, with so much memory, on a rayon pool that does only such work. That waits for nothing.
    fn run(&self, bytes: u64, work: &mut (dyn FnMut() + Send)) -> Result<(), SimError>;
}

/// One with no limit on memory, for small graphs.
impl Workshop for ThreadPool {
    fn threads(&self) -> usize {
        self.current_num_threads()
    }

    fn run(&self, _bytes: u64, work: &mut (dyn FnMut() + Send)) -> Result<(), SimError> {
        // Readers wait for each other's edits. One of another pool would take up more of its work while
        // it waited for this one, and might so wait for itself.
        if rayon::current_thread_index().is_none() {
            self.install(work);
        } else if let Err(panic) =
            std::thread::scope(|scope| scope.spawn(|| self.install(work)).join())
        {
            std::panic::resume_unwind(panic);
        }
        Ok(())
    }
}

impl Reshaper {
    /// Does `work` on a whole window.
    pub(super) fn handle<T: Send>(
        &self,
        (handling, window): (Handling, u32),
        work: impl FnOnce() -> Result<T, SimError> + Send,
    ) -> Result<T, SimError> {
        self.in_workshop(handling.bytes(self.recorded.windows[window as usize].weight()), work)
    }

    pub(super) fn in_workshop<T: Send>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> Result<T, SimError> + Send,
    ) -> Result<T, SimError> {
        let (mut work, mut outcome) = (Some(work), None);
        self.workshop.run(bytes, &mut || outcome = work.take().map(|work| work()))?;
        outcome.expect("a workshop calls it once")
    }
}
