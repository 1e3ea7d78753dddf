//! Gives each `--mend` the table that it is measured on, so that no task reads the whole trace for it.
//!
//! Whoever hands out tasks first has the cluster make the tables that they need, and stores those. The tasks
//! only load them. A task that waited for other tasks could hold the very memory that those need.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use ripplecast_sim::loss::LossTable;
use ripplecast_sim::{Checkpoint, Read, SimError, Source, Unmended};
use ripplecast_tile::WindowId;

use crate::run::TableOf;
use crate::{BlameError, Result, Run, Tables};

/// What to do about a table that is not stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfLacking {
    /// For the work of a question, which may hand out tasks.
    MakeOnCluster,
    /// For a task. All of the table's keepers have then lost it.
    ReadAlone,
}

pub(crate) struct MendTables {
    run: Run,
    tables: Arc<dyn Tables>,
    if_lacking: IfLacking,
}

impl MendTables {
    fn key(&self, work: &Unmended) -> TableOf {
        match work.is_recording() {
            true => TableOf::Mends(self.tables.trace_key()),
            false => TableOf::Unmended(self.tables.key_of(work)),
        }
    }

    fn stored(&self, work: &Unmended) -> Option<Arc<LossTable>> {
        let known = &self.run.cache.losses;
        let whole = known.peek(&TableOf::Trace(self.tables.trace_key()));
        let load = || {
            let table = self.tables.load_for_mends(work).ok_or(())?;
            let bytes = table.bytes();
            Ok::<_, ()>((Arc::new(table), bytes))
        };
        whole.filter(|_| work.is_recording()).or_else(|| known.get(&self.key(work), load).ok())
    }

    fn make(&self, work: &Unmended) -> Result<Arc<LossTable>> {
        let run = self.run.of_work(work, self.tables.key_of(work))?;
        if work.is_recording() {
            return run.entries();
        }
        let table = Arc::new(run.make_losses(false)?.for_mends());
        run.cache.cells.retain(|key| key != run.key);
        self.tables.save_for_mends(work, table.clone());
        run.cache.losses.insert(&self.key(work), table.clone(), table.bytes());
        Ok(table)
    }
}

/// Cached windows keep their source, which must not keep the run open.
struct WithMendTables {
    source: Arc<dyn Source>,
    tables: Weak<MendTables>,
}

impl Source for WithMendTables {
    fn read(&self, read: &Read) -> std::result::Result<Vec<Bytes>, SimError> {
        self.source.read(read)
    }

    fn read_many(&self, reads: &[Read]) -> std::result::Result<Vec<Vec<Bytes>>, SimError> {
        self.source.read_many(reads)
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.source.checkpoint(window)
    }

    fn table_of(&self, work: &Unmended) -> std::result::Result<Option<Arc<LossTable>>, SimError> {
        let Some(tables) = self.tables.upgrade() else { return self.source.table_of(work) };
        match tables.stored(work) {
            None if tables.if_lacking == IfLacking::MakeOnCluster => match tables.make(work) {
                Ok(table) => Ok(Some(table)),
                Err(BlameError::Sim(error)) => Err(error),
                Err(other) => Err(SimError::Unavailable(other.to_string())),
            },
            stored => Ok(stored),
        }
    }
}

impl Run {
    /// Keeps its tables there, and those that its `--mend` clauses need. It must have its cluster by now.
    #[must_use]
    pub fn with_tables(mut self, tables: Arc<dyn Tables>, if_lacking: IfLacking) -> Self {
        self.tables = Some(tables.clone());
        // The rounds before the one whose table is being made have theirs.
        let run = match if_lacking {
            IfLacking::MakeOnCluster => {
                self.copy().with_tables(tables.clone(), IfLacking::ReadAlone)
            }
            IfLacking::ReadAlone => self.copy(),
        };
        let tables = Arc::downgrade(self.mend_tables.insert(Arc::new(MendTables {
            run,
            tables,
            if_lacking,
        })));
        self.replayer = self.replayer.through(|source| Arc::new(WithMendTables { source, tables }));
        self
    }
}
