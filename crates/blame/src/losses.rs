//! Makes a run's loss table, on as many servers as hold its tiles.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_sim::loss::{
    self, Band, CellStore, CellsKey, Changes, Cohort, CohortCells, Elsewhere, Homes, LossTable,
    Maker, PackedCells, Part, Pass, Reading,
};
use ripplecast_sim::{SimError, Source};

use crate::read_ahead::ReadAhead;
use crate::run::TableOf;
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

    pub(crate) fn homes(&self) -> Homes {
        self.cluster.as_ref().map(|cluster| cluster.homes()).unwrap_or_default()
    }

    /// Lets `make` read the run, on the servers that hold its tiles.
    pub(crate) fn maker<T>(&self, make: impl FnOnce(Maker<'_, BlameError>) -> T) -> T {
        let read = &|pass: &Pass, parts| self.gather_losses(pass, parts);
        make(Maker { plan: &self.summary.plan, homes: self.homes(), read })
    }

    /// A table that went on from a snapshot's has not brought the recording's cells to the cohorts, where
    /// what-ifs need them if they are to send only differences. This does.
    pub fn spread_recorded_cells(&self) -> Result<()> {
        self.maker(|maker| maker.of_recording().map(drop))
    }

    /// That of the recording, whatever the run's scenario.
    pub fn recorded_table(&self) -> Result<Arc<LossTable>> {
        self.table(true, || self.make_recorded_table())
    }

    fn make_recorded_table(&self) -> Result<LossTable> {
        if self.summary.plan.reshaping.is_some() {
            // Its tiles are not the recording's, so the recording's own run makes it.
            return Err(
                SimError::Unavailable("the recording's loss table is lacking".into()).into()
            );
        }
        let job = self.tables.as_ref().and_then(|tables| tables.growing_job());
        self.maker(|maker| Maker { homes: Homes { job, ..self.homes() }, ..maker }.of_recording())
    }

    /// What stands for a what-if's table where it is only to show `why` where to look. Only this server keeps it.
    pub(crate) fn sketch(&self) -> Result<Option<Arc<LossTable>>> {
        let model = self.replayer.model();
        self.replayer.measure_mends()?;
        let is_alone = self.tables.is_none() && self.summary.plan.reshaping.is_some();
        if model.has_recorded_table() || !Changes::of(model).may_be_sketched() || is_alone {
            return Ok(None);
        }
        // The error is `None` if there is no sketch.
        let sketch = self.cache.losses.get(&TableOf::Sketch(self.key), || {
            let recorded = self.recorded_table()?;
            let sketch = self.maker(|maker| maker.sketch(&recorded, model))?.ok_or(None)?;
            let bytes = sketch.bytes();
            Ok::<_, Option<BlameError>>((Arc::new(sketch), bytes))
        });
        sketch.map(Some).or_else(|error| error.map_or(Ok(None), Err))
    }

    /// Reads the run for its loss table, or only what it changes in the recording's.
    pub(crate) fn make_losses(&self, with_sums: bool) -> Result<LossTable> {
        self.replayer.measure_mends()?;
        let changes = Changes::of(self.replayer.model());
        let recorded = match changes.need_recorded_table() {
            _ if self.replayer.model().has_recorded_table() => return self.make_recorded_table(),
            _ if self.summary.plan.reshaping.is_some() => None,
            true => Some(self.recorded_table()?),
            false => self.table(true, || Err(BlameError::Abandoned)).ok(),
        };
        self.maker(|maker| match recorded {
            None => maker.of_run(),
            Some(recorded) if with_sums => maker.of_what_if(&recorded, &changes),
            Some(recorded) => maker.entries_of_what_if(&recorded, &changes),
        })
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
