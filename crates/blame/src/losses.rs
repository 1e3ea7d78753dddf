//! Makes a run's loss table, on as many servers as hold its tiles.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_sim::loss::{
    self, Band, CellStore, CellsKey, Changes, Cohort, CohortCells, Elsewhere, Homes, LossTable,
    Maker, PackedCells, Part, Pass, Reading,
};
use ripplecast_sim::{SimError, Source};

use crate::read_ahead::ReadAhead;
use crate::{BlameError, Result, Run};

impl Elsewhere for Run {
    fn tiles(&self, windows: Range<u32>) -> loss::ReadAhead<'_> {
        let ahead = ReadAhead::new(self.replayer.source().clone(), &self.summary.plan, windows);
        Box::new(move |read| {
            self.go_on().map_err(|_| SimError::Inconsistent("it was abandoned"))?;
            ahead.read(read)
        })
    }

    fn cells(&self, key: CellsKey, bands: &[&Band], cohort: &Cohort) -> Vec<Option<PackedCells>> {
        self.cluster.as_ref().map_or(Vec::new(), |cluster| cluster.cells(key, bands, cohort))
    }

    fn save(&self, name: [u8; 16], cells: CohortCells) {
        if let Some(cluster) = &self.cluster {
            cluster.save_cells(name, cells);
        }
    }

    fn load(&self, name: [u8; 16]) -> CohortCells {
        self.cluster.as_ref().map_or(Vec::new(), |cluster| cluster.load_cells(name))
    }
}

impl Run {
    /// The run's loss table. Every question reads it, so no two answers name different ranks for one loss.
    pub fn losses(&self) -> Result<Arc<LossTable>> {
        let table = self.own_table(true)?;
        if table.lacks_sums() { self.summed_table(|| self.make_losses(true)) } else { Ok(table) }
    }

    /// The same for a question that reads no totals.
    pub fn entries(&self) -> Result<Arc<LossTable>> {
        self.own_table(false)
    }

    fn homes(&self) -> Homes {
        self.cluster.as_ref().map(|cluster| cluster.homes()).unwrap_or_default()
    }

    /// A table that went on from a snapshot's has not brought the recording's cells to the cohorts, where
    /// what-ifs need them if they are to send only differences. This does.
    pub fn spread_recorded_cells(&self) -> Result<()> {
        let (homes, read) = (self.homes(), &|pass: &Pass, parts| self.gather_losses(pass, parts));
        Maker { plan: &self.summary.plan, homes, read }.of_recording().map(drop)
    }

    /// Reads the run for its loss table, or only what it changes in the recording's.
    pub(crate) fn make_losses(&self, with_sums: bool) -> Result<LossTable> {
        let read = &|pass: &Pass, parts| self.gather_losses(pass, parts);
        let maker = Maker { plan: &self.summary.plan, homes: self.homes(), read };
        let of_recording = || {
            let homes =
                Homes { job: self.tables.as_ref().and_then(|it| it.growing_job()), ..self.homes() };
            Maker { homes, ..maker }.of_recording()
        };
        self.replayer.measure_mends()?;
        let changes = Changes::of(self.replayer.model());
        let recorded = match changes.need_recorded_table() {
            _ if self.replayer.model().has_recorded_table() => return of_recording(),
            _ if self.summary.plan.reshaping.is_some() => None,
            true => Some(self.table(true, of_recording)?),
            false => self.table(true, || Err(BlameError::Abandoned)).ok(),
        };
        match recorded {
            None => maker.of_run(),
            Some(recorded) if with_sums => maker.of_what_if(&recorded, &changes),
            Some(recorded) => maker.entries_of_what_if(&recorded, &changes),
        }
    }

    pub(crate) fn read_losses(&self, pass: &Pass, parts: &[Part]) -> Result<Reading> {
        let graph = self.tables.as_ref().map(|tables| tables.trace_key());
        let server = self.cluster.as_ref().map(|cluster| cluster.server());
        let store = CellStore {
            cache: &self.cache.cells,
            run: self.key,
            graph,
            server,
            elsewhere: Some(self),
        };
        self.with_work(|source| pass.read(source, parts, store))
    }
}
