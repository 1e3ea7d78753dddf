//! A server's data folder: who may use it, and whether what is in it belongs together.
//!
//! A folder that holds data never starts an empty catalogue, since that would hide the data.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, ErrorKind};
use ripplecast_control::{Catalogue, Identity, LaterRelease, Settings};
use ripplecast_store::disk::{Claim, Disk, RealDisk, Reserve, is_full};
use ripplecast_store::{Owner, Tenant};

use crate::config::host_name;

const CONTROL: &str = "control";
const STORE: &str = "store";
const PACKS: &str = "store/packs";
const CACHE: &str = "store/cache";
/// Outside [`STORE`], which may be a volume of its own.
const ROLL: &str = "roll";
const WATCH_PERIOD: Duration = Duration::from_millis(500);

pub struct Folder {
    path: PathBuf,
    /// None on disks that were given to it.
    claim: Option<Arc<Claim>>,
    pub reserve: Arc<Reserve>,
    pub(crate) control: Arc<dyn Disk>,
    pub(crate) packs: Arc<dyn Disk>,
    pub(crate) cache: Arc<dyn Disk>,
    pub(crate) roll: Option<Arc<dyn Disk>>,
    /// Where the store sets room aside.
    pub(crate) spare: Option<Arc<dyn Disk>>,
}

fn unusable(path: &Path, error: &io::Error) -> ApiError {
    let cause = format!("cannot use {}: {error}", path.display());
    match error.kind() {
        io::ErrorKind::ResourceBusy => {
            ApiError::conflict(cause).cure("wait for that to end, or use another folder")
        }
        _ if is_full(error) => ApiError::new(ErrorKind::Full, cause).cure("make room there"),
        _ => ApiError::invalid(cause),
    }
}

/// Other users of the machine must not read traces without a token. Some file systems have no modes.
fn close(folder: &Path) -> io::Result<()> {
    if fs::set_permissions(folder, Permissions::from_mode(0o700)).is_err() {
        let found = fs::metadata(folder)?;
        if found.uid() != rustix::process::geteuid().as_raw() && found.mode() & 0o077 != 0 {
            return Err(io::Error::other(format!(
                "{} is another user's and open to others, so use a folder of your own",
                folder.display()
            )));
        }
    }
    Ok(())
}

/// The name of the server in a folder, unless it is given one.
pub(crate) fn default_name(folder: &Path) -> String {
    let path = fs::canonicalize(folder).unwrap_or_else(|_| folder.to_owned());
    format!("{}:{}", host_name(), path.display())
}

fn owner_of(file: &str) -> Option<Owner> {
    Some(Owner::of_file(file, file.split_once('.')?.1)?.0)
}

impl Folder {
    /// Takes the folder, which may mean waiting for another host. The file holds its lock.
    pub(crate) fn open(path: &Path) -> Result<(Self, File), ApiError> {
        let reserve = Arc::new(Reserve::new(path.join("reserve")));
        let open = || {
            RealDisk::open(path)?;
            let lock = File::create(path.join("lock"))?;
            match lock.try_lock() {
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => {
                    return Err(io::Error::new(
                        io::ErrorKind::ResourceBusy,
                        "another server has it",
                    ));
                }
                Err(TryLockError::Error(error)) => return Err(error),
            }
            let claim = match reserve.lend(is_full, || Claim::take(path, &host_name())) {
                Err(error) if is_full(&error) => Claim::take_without_lobby(path, &host_name()),
                taken => taken,
            }?;
            let disk = |name| RealDisk::open(path.join(name)).map(|it| it.under(claim.clone()));
            let (mut packs, mut cache) = (disk(PACKS)?, reserve.lend(is_full, || disk(CACHE))?);
            let (mut roll, mut spare) = (reserve.lend(is_full, || disk(ROLL))?, disk(STORE)?);
            let control = disk(CONTROL)?.drawing_on(reserve.clone());
            let control =
                Arc::new(control.ahead_of([&mut packs, &mut cache, &mut roll, &mut spare]));
            [CONTROL, STORE].iter().try_for_each(|name| close(&path.join(name)))?;
            let (packs, cache, claim) = (Arc::new(packs), Arc::new(cache), Some(claim));
            let [roll, spare] = [roll, spare].map(|disk| Some(Arc::new(disk) as _));
            Ok((
                Self { path: path.to_owned(), claim, reserve, control, packs, cache, roll, spare },
                lock,
            ))
        };
        open().map_err(|error| unusable(path, &error))
    }

    /// A folder on other disks than the file system's: for the catalogue, the packs and the cache.
    pub fn on_disks(path: &Path, [control, packs, cache]: [Arc<dyn Disk>; 3]) -> Self {
        let reserve = Arc::new(Reserve::new(path.join("reserve")));
        Self {
            path: path.to_owned(),
            claim: None,
            reserve,
            control,
            packs,
            cache,
            roll: None,
            spare: None,
        }
    }

    /// The same with a disk for the roll of its packs.
    #[must_use]
    pub fn with_roll(self, roll: Option<Arc<dyn Disk>>) -> Self {
        Self { roll, ..self }
    }

    /// Reads the identity, and fits the settings to it and to what else the folder holds.
    pub(crate) fn identify(&self, settings: &mut Settings) -> io::Result<Identity> {
        let (control, name) = (&*self.control, &settings.profile.home);
        LaterRelease::check(control)?;
        let home = (!settings.is_alone).then(|| default_name(&self.path));
        let mut identity = Identity::load(control, name, home.as_deref(), crate::access::random())?;
        let packs = self.packs.list()?;
        let runs =
            packs.iter().filter_map(|it| owner_of(it)).filter(|it| matches!(it, Owner::Run(_)));
        settings.last_stored_run = runs.map(Owner::id).max().unwrap_or(0);
        settings.has_packs = !packs.is_empty();
        if settings.is_alone && !identity.has_cluster() {
            identity = Identity::of_only_voter(control, name)?.unwrap_or(identity);
        }
        if !identity.has_cluster() && !settings.join.is_empty() {
            let files = [self.packs.list()?, self.cache.list()?].concat();
            if files.iter().filter_map(|name| owner_of(name)).any(|owner| !owner.is_tagged()) {
                return Err(io::Error::other(format!(
                    "{STORE}/ holds data of an earlier release, and without {CONTROL}/ nothing \
                     says which cluster that is from"
                )));
            }
        }
        let may_be_unsigned = settings.has_packs && !identity.has_cluster() && !settings.is_alone;
        settings.has_unsigned_packs = match self.spare.as_ref().filter(|_| may_be_unsigned) {
            Some(store) => Tenant::all(&**store)?.is_empty(),
            None => false,
        };
        (settings.profile.id, settings.mount) = (identity.id, self.mount()?);
        settings.witness = self
            .claim
            .as_ref()
            .and_then(|_| crate::witness::of_server(identity.id, &self.path.join(CONTROL)));
        Ok(identity)
    }

    /// The highest folder above the catalogue that is on the same file system.
    fn mount(&self) -> io::Result<String> {
        if self.claim.is_none() {
            return Ok(String::new());
        }
        let path = self.path.join(CONTROL).canonicalize()?;
        let device = fs::metadata(&path)?.dev();
        let is_on_it = |folder: &&Path| fs::metadata(folder).is_ok_and(|it| it.dev() == device);
        Ok(path.ancestors().take_while(is_on_it).last().unwrap_or(&path).display().to_string())
    }

    /// The packs that are newer than a catalogue.
    fn strays(&self, catalogue: &Catalogue) -> Result<Vec<String>, ApiError> {
        let mut strays = self.packs.list().map_err(|error| unusable(&self.path, &error))?;
        strays.retain(|name| owner_of(name).is_some_and(|owner| !catalogue.has_issued(owner)));
        // A restore saves the packs before the catalogue that lists them.
        Ok(if catalogue.is_restoring() { Vec::new() } else { strays })
    }

    /// Refuses a catalogue that is older than the packs. Only one without peers can stay so.
    pub fn check_catalogue(&self, catalogue: &Catalogue) -> Result<(), ApiError> {
        if self.strays(catalogue)?.is_empty() {
            return Ok(());
        }
        let cause =
            format!("the catalogue in {} is damaged or older than its data", self.path.display());
        let cure = format!(
            "restore {CONTROL}/, or run `ripplecast cluster recover` to go on without the newer data"
        );
        Err(ApiError::conflict(cause).cure(cure))
    }

    /// Moves the packs that are newer than a catalogue to a folder of their own, if there are any.
    pub fn set_strays_aside(&self, catalogue: &Catalogue) -> Result<Option<PathBuf>, ApiError> {
        let strays = self.strays(catalogue)?;
        if strays.is_empty() {
            return Ok(None);
        }
        let aside = self.path.join(format!("{PACKS}.aside-{:08x}", crate::access::random() as u32));
        let set_aside =
            |name: &String| fs::rename(self.path.join(PACKS).join(name), aside.join(name));
        let moved = fs::create_dir(&aside).and_then(|()| strays.iter().try_for_each(set_aside));
        moved.map(|()| Some(aside)).map_err(|error| unusable(&self.path, &error))
    }

    pub(crate) fn unreadable(&self, error: io::Error) -> ApiError {
        let cause = format!("cannot read {}: {error}", self.path.display());
        match error.downcast::<LaterRelease>() {
            Ok(_) => ApiError::conflict(cause).cure(LaterRelease::CURE),
            Err(_) => {
                ApiError::invalid(cause).cure("restore it, or empty it and join the cluster again")
            }
        }
    }

    /// Resolves once the folder is no longer this server's.
    pub(crate) async fn lost(&self) -> ApiError {
        let Some(claim) = &self.claim else { return std::future::pending().await };
        loop {
            tokio::time::sleep(WATCH_PERIOD).await;
            let claim = claim.clone();
            if tokio::task::spawn_blocking(move || claim.is_lost()).await.unwrap_or(false) {
                let path = self.path.display();
                return ApiError::conflict(format!(
                    "{path} was removed, or another host took it while this server was suspended"
                ))
                .cure("start again");
            }
        }
    }

    pub(crate) fn release(&self) {
        if let Some(claim) = &self.claim {
            claim.release();
            self.reserve.fill(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_net::Release;

    use super::*;
    use crate::{Config, Ended, Server};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_home_that_a_later_release_has_only_opened_names_that_release_and_stays_its_own() {
        let folder = tempfile::tempdir().unwrap();
        let (this, later) = (Release::this(), Release::this().later(1));
        for (release, opens) in [(this, true), (later, true), (this, false), (later, true)] {
            let config = Config { release, ..Config::embedded(folder.path().join("data")) };
            let server = Server::start(config).await.unwrap();
            tokio::select! {
                () = server.ready() => assert!(opens),
                Ended::Failed(error) = server.ended() => {
                    assert!(!opens && error.cause.contains(&later.to_string()), "{error}");
                    assert_eq!(error.cure.as_deref(), Some(LaterRelease::CURE));
                }
            }
            server.stop().await;
        }
    }
}
