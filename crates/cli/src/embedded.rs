//! The embedded server, shared by all commands on one `RIPPLECAST_HOME`.
//!
//! Whichever command holds the home's lock runs the server, and the others are its clients. When it
//! ends or dies, one of them takes the lock and starts the server again. To the rest that is a
//! server's restart, which every call and job survives. So no command waits for another, and no
//! process outlives the last. Other hosts are kept out by the server itself.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use ripplecast_api::{ApiError, Client, ClientConfig};
use ripplecast_server::{Config, Ended, access, is_full};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot::{self, Sender, error::TryRecvError};

use crate::files;
use crate::host::Host;

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A command that is paused for a moment holds the others up, and one that stays so fails them.
const SUSPENSION_PATIENCE: Duration = Duration::from_secs(10);
const START_PATIENCE: Duration = Duration::from_secs(60);

/// How the command that runs the server can be reached.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Address {
    url: String,
    token: String,
    /// A home on a shared file system may be in use on another login node.
    machine: String,
    pid: u32,
}

/// This command's part in the embedded server. Dropping it stops the server, if it runs here.
pub struct Embedded {
    stop: Option<Sender<()>>,
    keeper: Option<JoinHandle<()>>,
}

struct Keeper {
    home: PathBuf,
    hosting: Option<(Host, File)>,
}

impl Embedded {
    pub fn open() -> anyhow::Result<(Self, Client)> {
        let mut keeper = Keeper { home: home()?, hosting: None };
        files::create_private_dir(&keeper.home)?;
        let mut address = keeper.first_address()?;
        let config = ClientConfig::new(&address.url, Some(address.token.clone()));
        let client = Client::new(&config)?;
        // Even the first call must wait out a handover, as if the server had answered before.
        client.move_to([&address.url])?;
        let (stop, mut stopped) = oneshot::channel::<()>();
        let followed = client.clone();
        let keeper = std::thread::spawn(move || {
            let mut keep = || -> anyhow::Result<()> {
                let mut last_running = Instant::now();
                while keeper.hosting.is_none() {
                    std::thread::sleep(LOOK_EVERY);
                    if stopped.try_recv() == Err(TryRecvError::Closed) {
                        return Ok(());
                    }
                    if let Some(next) = keeper.look()?.filter(|next| *next != address) {
                        address = next;
                        followed.move_to([&address.url])?;
                    }
                    match Some(address.pid).filter(|&pid| is_suspended(pid)) {
                        Some(pid) if last_running.elapsed() > SUSPENSION_PATIENCE => bail!(
                            "the command that serves {}, process {pid}, is suspended; resume it \
                             with `fg` or `kill -CONT {pid}`, or end it",
                            keeper.home.display()
                        ),
                        Some(_) => {}
                        None => last_running = Instant::now(),
                    }
                }
                let Some((host, _)) = &keeper.hosting else { return Ok(()) };
                host.block_on(async {
                    tokio::select! {
                        _ = &mut stopped => Ok(()),
                        Ended::Failed(error) = host.server.ended() => Err(error.into()),
                    }
                })
            };
            if let Err(error) = keep() {
                let text = format!("{error:#}");
                followed.give_up(error.downcast().unwrap_or_else(|_| ApiError::invalid(text)));
                // The command may live on, and must not keep others from the home.
                drop(keeper.stop());
            }
            // Threads of the old server may go on until the process ends, and so does the lock.
            std::mem::forget(keeper.stop());
        });
        Ok((Self { stop: Some(stop), keeper: Some(keeper) }, client))
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        self.stop.take();
        // A panic there has been printed already.
        let _ = self.keeper.take().map(JoinHandle::join);
    }
}

impl Keeper {
    fn first_address(&mut self) -> anyhow::Result<Address> {
        let started = Instant::now();
        while started.elapsed() < START_PATIENCE {
            match self.look()? {
                Some(Address { machine: other, .. }) if other != machine() => bail!(
                    "{} is in use on {other}; wait for that command, or set RIPPLECAST_HOME",
                    self.home.display()
                ),
                Some(address) => return Ok(address),
                None => std::thread::sleep(LOOK_EVERY),
            }
        }
        bail!(
            "another command holds {} and does not serve it; resume or end that command",
            self.home.display()
        )
    }

    /// Starts the server if nobody runs it. Gives nothing while another command is starting it.
    fn look(&mut self) -> anyhow::Result<Option<Address>> {
        let Some(lock) = self.lock()? else { return files::read_json(&self.address_file()) };
        let host = self.start()?;
        let served = self.announce(&host);
        self.hosting = Some((host, lock));
        served.inspect_err(|_| drop(self.stop())).map(Some)
    }

    fn lock(&self) -> anyhow::Result<Option<File>> {
        files::try_lock(&self.home.join("server.lock"))
    }

    fn start(&self) -> anyhow::Result<Host> {
        // A command that was killed leaves its address behind.
        self.remove_address();
        // The token must outlast one server, since other commands go on using it.
        let access = self.home.join("access");
        if access::read_secret(&access).is_err() {
            // Nothing that is stored depends on the secret.
            let _ = std::fs::remove_file(access.join(access::SECRET_FILE));
            access::set_up(&access, &[])?;
        }
        let config = Config { access: Some(access), ..Config::embedded(self.home.join("data")) };
        Host::start(config)
            .with_context(|| format!("the server on {} cannot start", self.home.display()))
    }

    fn announce(&self, host: &Host) -> anyhow::Result<Address> {
        host.ready()?;
        let folder = &host.server.folder;
        folder.check_catalogue(&host.server.control.catalogue())?;
        let (url, token) = (host.server.url(), host.server.admin_token());
        let address = Address { url, token, machine: machine(), pid: std::process::id() };
        let found_no_room =
            |error: &anyhow::Error| error.chain().any(|it| it.downcast_ref().is_some_and(is_full));
        let write = || files::write_json(&self.address_file(), &address);
        match folder.reserve.lend(found_no_room, write) {
            // Other commands then wait for the lock, and take turns.
            Err(error) if found_no_room(&error) => {}
            written => written?,
        }
        folder.reserve.fill(0);
        Ok(address)
    }

    /// Spares another host's, since the lock may not reach that far.
    fn remove_address(&self) {
        let address = files::read_json::<Address>(&self.address_file());
        if !matches!(address, Ok(Some(address)) if address.machine != machine()) {
            let _ = std::fs::remove_file(self.address_file());
        }
    }

    /// Stops the server if it runs here, and gives the home's lock.
    fn stop(&mut self) -> Option<File> {
        let (host, lock) = self.hosting.take()?;
        self.remove_address();
        host.stop();
        Some(lock)
    }

    fn address_file(&self) -> PathBuf {
        self.home.join("server.json")
    }
}

/// Lets a home go on with a catalogue that is older than its data. Gives where the newer data went.
pub fn recover() -> anyhow::Result<Option<PathBuf>> {
    let keeper = Keeper { home: home()?, hosting: None };
    files::create_private_dir(&keeper.home)?;
    let Some(_lock) = keeper.lock()? else { return Ok(None) };
    let host = keeper.start()?;
    let server = host.server.clone();
    let set_aside = |_| Ok(server.folder.set_strays_aside(&server.control.catalogue())?);
    let aside = host.ready().and_then(set_aside);
    host.stop();
    aside
}

pub fn home() -> anyhow::Result<PathBuf> {
    match std::env::var_os("RIPPLECAST_HOME").filter(|home| !home.is_empty()) {
        Some(home) => Ok(std::path::absolute(Path::new(&home))?),
        None => Ok(dirs::data_local_dir()
            .context("this user has no data folder; set RIPPLECAST_HOME to one")?
            .join("ripplecast")),
    }
}

/// False where the system does not say.
fn is_suspended(pid: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    status.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['T', 't']))
}

fn machine() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
