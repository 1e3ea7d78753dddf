//! A backup's place among the others at its URL, from its mark to its manifest.
//!
//! No two backups get one number, and one with a higher number has read a later catalogue. Backups of
//! one cluster may overlap. Of two clusters' that do, at most one is finished.

use bytes::Bytes;
use chrono::{DateTime, SubsecRound, Utc};
use ripplecast_api::backup::{BackupPlan, another_cluster};
use ripplecast_api::{ApiError, Client, request_key};
use ripplecast_schedule::Backoff;
use ripplecast_trace::ChunkHash;

use crate::Repository;
use crate::format::{Manifest, Name};
use crate::lineage::{Previous, is_of_same};
use crate::plan::plan;
use crate::register::Register;
use crate::shelf::Shelf;

pub(crate) struct Turn<'a> {
    pub number: u64,
    pub begun_at: DateTime<Utc>,
    pub plan: BackupPlan,
    pub previous: Option<Previous>,
    random: ChunkHash,
    /// As it was once the mark had been written.
    register: Register<'a>,
}

impl<'a> Turn<'a> {
    pub fn begin(client: &Client, repository: &'a Repository) -> Result<Self, ApiError> {
        let mut backoff = Backoff::from_millis(50, 5000);
        loop {
            let register = Register::read(repository)?;
            let (previous, begun_at) = (Previous::of(&register)?, Utc::now().trunc_subsecs(0));
            let history = previous.as_ref().map_or("", |it| &it.manifest.history);
            let plan = plan(client, history, previous.iter().flat_map(Previous::sources))?;
            if let Some(previous) = &previous {
                previous.check_heir(client, repository, &plan)?;
            }
            let number = register.numbers().max().unwrap_or(0).saturating_add(1);
            let random = ChunkHash::of(request_key().as_bytes());
            let mut turn = Self { number, begun_at, plan, previous, random, register };
            if turn.claim().inspect_err(|_| _ = turn.end())? {
                return Ok(turn);
            }
            turn.end()?;
            std::thread::sleep(backoff.next_pause().mul_f64(fastrand::f64()));
        }
    }

    fn mark(&self) -> Name {
        Name::Begun(self.number, self.random)
    }

    /// Writes the mark. False if another backup has begun or ended since the number was chosen.
    fn claim(&mut self) -> Result<bool, ApiError> {
        self.register.repository.put(self.mark(), Bytes::new())?;
        let now = self.read_register()?;
        let is_known = |name: Name| name == self.mark() || self.register.has(name);
        let is_alone = now.names().filter(|name| name.number().is_some()).all(is_known);
        self.register = now;
        Ok(is_alone)
    }

    /// While the mark is there, nothing that this backup relies on has been freed.
    fn read_register(&self) -> Result<Register<'a>, ApiError> {
        let (register, mark) = (Register::read(self.register.repository)?, self.mark());
        register.has(mark).then_some(register).ok_or_else(|| {
            ApiError::conflict(format!(
                "{mark} was removed while this backup was going, and its data may have been too"
            ))
            .cure("run it again; another backup's --keep does that after a day")
        })
    }

    /// The objects that it may rely on.
    pub fn shelf(&self) -> Result<Shelf<'a>, ApiError> {
        Shelf::list(self.register.repository, self.register.condemned()?)
    }

    pub fn lineage(&self) -> Vec<String> {
        let earlier = self.previous.iter().flat_map(|it| &it.manifest.lineage);
        let own = &self.plan.cluster;
        earlier.filter(|it| *it != own).chain([own]).cloned().collect()
    }

    fn check_has_no_rival(&self, client: &Client, own: Name) -> Result<(), ApiError> {
        let mut since = self.read_register()?;
        since.listing.retain(|key, _| key.name != own && !self.register.has(key.name));
        for (number, id) in since.finished() {
            match since.manifest(number, id)? {
                Ok(other) if !is_of_same(&other, &self.plan) => {
                    return Err(another_cluster());
                }
                Ok(other) => _ = plan(client, &other.history, [])?,
                // A later one's `--keep` has removed it.
                Err(_) if !self.read_register()?.has(Name::Manifest(number, id)) => {
                    return self.check_has_no_rival(client, own);
                }
                Err(_) => {
                    let cause = format!("backup {number} was made meanwhile, and cannot be read");
                    return Err(ApiError::conflict(cause).cure("run this one again"));
                }
            }
        }
        Ok(())
    }

    /// Writes the manifest, and gives its hash.
    pub fn publish(&self, client: &Client, manifest: &Manifest) -> Result<ChunkHash, ApiError> {
        let bytes = serde_json::to_vec_pretty(manifest).expect("a manifest serialises");
        let (repository, id) = (self.register.repository, ChunkHash::of(&bytes));
        let name = Name::Manifest(self.number, id);
        self.check_has_no_rival(client, name)?;
        let written = repository.put(name, bytes.into());
        let published = written.and_then(|()| self.check_has_no_rival(client, name));
        published.map(|()| id).inspect_err(|_| _ = repository.remove(name))
    }

    pub fn end(&self) -> Result<(), ApiError> {
        self.register.repository.remove(self.mark())
    }

    /// Says that it relies on nothing any more. If that fails too, it counts as killed.
    pub fn fail(&self) {
        self.register.repository.put(Name::Failed(self.number, self.random), Bytes::new()).ok();
        self.end().ok();
    }
}
