//! What every driver of a server shares.
//!
//! Tokio's threads only move bytes. Work that takes more than a millisecond goes to the compute
//! pool, and the control plane has a thread to itself.

use std::any::{Any, TypeId};
use std::panic::resume_unwind;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_api::{Founded, FoundingRequest};
use ripplecast_control::{Control, Ended};
use ripplecast_net::{Frame, Lane, Net, Request, claim};
use ripplecast_store::Store;
use ripplecast_trace::ServerId;
use rustc_hash::FxHashMap;

use crate::access::Access;
use crate::pools::Pools;
use crate::start::{Clients, Held};
use crate::{Config, Folder};

pub struct Server {
    pub id: ServerId,
    pub config: Config,
    pub folder: Folder,
    /// `HOST:PORT`, as peers and clients reach it.
    pub address: String,
    /// What its id is bound to.
    pub name: String,
    pub net: Net,
    pub control: Control,
    pub store: Store,
    pub(crate) compute: Pools,
    pub(crate) access: Access,
    /// The last call that founded a cluster here, with its reply. It is locked during a founding.
    pub(crate) last_founding: tokio::sync::Mutex<Option<(FoundingRequest, Founded)>>,
    pub(crate) followers: crate::watch::Followers,
    pub(crate) states: Mutex<FxHashMap<TypeId, Arc<dyn Any + Send + Sync>>>,
    pub(crate) clients: Clients,
    pub(crate) held: Mutex<Option<Held>>,
}

impl Server {
    /// Resolves once this server has joined its cluster and caught up.
    pub async fn ready(&self) {
        self.control.ready().await;
    }

    /// Whether it leaves builds, runs and questions to the servers of another release.
    pub fn stands_by(&self) -> bool {
        self.control.is_ready() && self.control.catalogue().working_release != self.config.release
    }

    pub(crate) fn leads(&self) -> bool {
        self.control.leader().is_some_and(|(leader, _)| leader == self.id)
    }

    /// Whether it does the upkeep that takes the working release: the leader does, or if that stands by, one worker.
    pub(crate) fn has_upkeep(&self) -> bool {
        let (catalogue, leader) = (self.control.catalogue(), self.control.leader());
        let leader = leader.map(|(leader, _)| leader).filter(|&it| catalogue.is_at_work(it));
        leader.or_else(|| Some(catalogue.workers().next()?.id)) == Some(self.id)
    }

    /// Resolves once it is ready, and does not stand by.
    pub async fn at_work(&self) {
        self.ready().await;
        self.control.until(|_| (!self.stands_by()).then_some(())).await;
    }

    /// Resolves if this server should stop by itself.
    pub async fn ended(&self) -> Ended {
        tokio::select! {
            ended = self.control.ended() => ended,
            error = self.folder.lost() => Ended::Failed(error),
        }
    }

    pub fn url(&self) -> String {
        self.url_of(&self.address)
    }

    /// The URL of the member at an address.
    pub fn url_of(&self, address: &str) -> String {
        format!("{}://{address}", if self.access.tls.is_some() { "https" } else { "http" })
    }

    /// That of its cluster, once it is ready.
    pub fn admin_token(&self) -> String {
        self.access.admin_token(self.control.catalogue().token_salt())
    }

    /// Puts that token into the access folder, if it can be written.
    pub(crate) async fn note_admin_token(&self) {
        let (access, salt) = (self.access.clone(), self.control.catalogue().token_salt());
        let Some(cluster) = self.control.cluster().filter(|_| self.config.access.is_some()) else {
            return;
        };
        let note = tokio::task::spawn_blocking(move || access.note_token(cluster, salt));
        if let Ok(Err(error)) = note.await {
            tracing::warn!(%error, "cannot note the admin's token in the access folder");
        }
    }

    /// A driver's own shared state, made when first asked for.
    pub fn state<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut states = self.states.lock();
        let state = states.entry(TypeId::of::<T>()).or_insert_with(|| Arc::new(T::default()));
        state.clone().downcast().expect("states are filed under their own type")
    }

    /// Runs a task with the current claim, until it ends or the server stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Each wrapper would copy a large task on the stack.
        self.net.spawn(Lane::Fast, claim::inherit(Box::pin(task)));
    }

    /// Runs `work` on the compute pool, unless the caller has left by its turn.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.compute.run(work).await.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Answers peers' requests of type `R`, as [`Net::handle_own_release`] does.
    pub fn handle<R: Request, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, ServerId, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let server = self.clone();
        self.net.handle_own_release(move |from, request| handler(server.clone(), from, request));
    }

    /// The same for those that only move stored bytes, and that [any release may send](Net::handle).
    pub fn handle_any_release<R: Request, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let server = self.clone();
        self.net.handle(move |_, request| handler(server.clone(), request));
    }

    /// Takes peers' frames of type `F`, as [`Net::on_frame`] does.
    pub fn on_frame<F: Frame>(
        self: &Arc<Self>,
        handler: impl Fn(&Arc<Self>, ServerId, F) + Send + Sync + 'static,
    ) {
        let server = self.clone();
        self.net.on_frame(move |from, frame| handler(&server, from, frame));
    }
}
