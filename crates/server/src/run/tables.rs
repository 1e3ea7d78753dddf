//! Keeps loss tables as tiles are kept: in the caches of a few servers, and made again if all lose them.
//!
//! Runs that change only the noise or the network share the recording's table, which lasts as long as
//! its trace. Any other run's own table goes with that run, as do those that its mends are measured on.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ripplecast_blame::flights::{FLIGHTS_VERSION, Flights};
use ripplecast_net::{Lane, Payload, Request, hedge};
use ripplecast_sim::loss::{LossTable, TABLE_VERSION};
use ripplecast_sim::{MODEL_VERSION, Unmended};
use ripplecast_store::{CacheKey, Owner};
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Server;
use crate::build::Graph;
use crate::priority::spawn_blocking;

const KIND: u32 = u32::from_be_bytes(*b"loss");
/// Tells the version of some flights from any table's.
const OF_FLIGHTS: u32 = 1 << 31;
/// The same for an answer, whose name has the release.
const OF_ANSWER: u32 = 1 << 30;
/// The next keeper is asked after so long, and one whose disk hangs is given up after so long.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
const KEEPER_TIMEOUT: Duration = Duration::from_secs(3);

/// Where one table is kept.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Place {
    owner: Owner,
    /// From the hash of the graph's plan, since a trace may be built again, and that of any unmended work.
    graph: u64,
    /// Those of the table and of the model.
    versions: [u32; 2],
    /// Whether it is only the part that mends need, which every server of their runs fetches.
    is_for_mends: bool,
}

impl Place {
    fn key(self) -> CacheKey {
        let [table, model] = self.versions.map(u64::from);
        CacheKey {
            kind: KIND,
            a: self.graph ^ u64::from(self.is_for_mends),
            b: table << 32 | model,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Get(Place);

impl Request for Get {
    const NAME: &'static str = "table.get";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Option<Payload>;
}

#[derive(Serialize, Deserialize)]
struct Keep(Place, Payload);

impl Request for Keep {
    const NAME: &'static str = "table.keep";
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, Get(place)| async move {
        let read = move || server.store.cache().get(place.owner, place.key()).map(Payload);
        spawn_blocking(read).await.ok().flatten()
    });
    // A table only saves time, so a full disk is no error.
    server.handle(|server, _, Keep(place, Payload(bytes))| async move {
        spawn_blocking(move || server.store.cache().put(place.owner, place.key(), &bytes))
            .await
            .ok();
    });
}

/// The servers that keep one table: the holders and spares of the graph's first tiles.
#[derive(Clone)]
pub struct Keepers {
    server: Arc<Server>,
    place: Place,
    /// Those that are up, with this server first if it is one of them.
    servers: Vec<ServerId>,
}

impl Keepers {
    /// The recording's table belongs to the trace.
    pub fn new(server: &Arc<Server>, graph: &Graph, owner: Owner) -> Self {
        let hash = blake3::hash(&postcard::to_stdvec(&*graph.plan).expect("a plan is plain data"));
        let graph_id =
            u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        let (catalogue, cell) = (server.control.catalogue(), &graph.placement.rows[0].cells[0]);
        let mut servers = [cell.holders.clone(), graph.spares(server, cell)].concat();
        servers.retain(|&id| id == server.id || catalogue.is_at_work(id));
        servers.extend(servers.is_empty().then_some(server.id));
        servers.sort_by_key(|&id| id != server.id);
        let place = Place {
            owner,
            graph: graph_id,
            versions: [TABLE_VERSION, MODEL_VERSION],
            is_for_mends: false,
        };
        Self { server: server.clone(), place, servers }
    }

    /// Those of the table that a mend of the run of `owner` is measured on.
    pub fn of_work(server: &Arc<Server>, graph: &Graph, owner: Owner, work: &Unmended) -> Self {
        if work.is_recording() {
            return Self::new(server, graph, Owner::Trace(graph.trace.0));
        }
        let mut keepers = Self::new(server, graph, owner);
        keepers.place.graph ^= work.key(owner.id());
        keepers
    }

    /// The table from the first keeper that has it. Those that turn out to lack it get it again.
    pub async fn load(&self) -> Option<LossTable> {
        self.fetch().await
    }

    pub async fn load_flights(&self) -> Option<Flights> {
        self.of_flights().fetch().await
    }

    async fn fetch<T: DeserializeOwned + Send + 'static>(&self) -> Option<T> {
        // This server's own answer may come after another's.
        let own = self.servers.iter().copied().filter(|&id| id == self.server.id);
        let (request, mut lacking) = (Get(self.place), Vec::from_iter(own));
        let ask = |id| self.server.net.call(id, &request, KEEPER_TIMEOUT);
        let take = |id, reply: Result<Option<Payload>, _>| {
            lacking.retain(|&other| other != id);
            lacking.extend(matches!(reply, Ok(None)).then_some(id));
            reply.ok().flatten()
        };
        let Payload(bytes) =
            hedge(self.servers.iter().copied(), ask, |_| sleep(HEDGE_DELAY), take).await?;
        self.send(&lacking, bytes.clone(), HEDGE_DELAY).await;
        spawn_blocking(move || postcard::from_bytes(&bytes).ok()).await.ok().flatten()
    }

    pub async fn all_have_it(&self) -> bool {
        let request = Get(self.place);
        let ask = |&id| self.server.net.call(id, &request, KEEPER_TIMEOUT);
        join_all(self.servers.iter().map(ask)).await.iter().all(|it| matches!(it, Ok(Some(_))))
    }

    /// Those of the flights that go with the table.
    fn of_flights(&self) -> Self {
        let versions = [OF_FLIGHTS | FLIGHTS_VERSION, MODEL_VERSION];
        Self { place: Place { versions, ..self.place }, ..self.clone() }
    }

    pub async fn save_flights(&self, flights: Arc<Flights>) {
        self.of_flights().keep(|| flights, HEDGE_DELAY).await;
    }

    /// Those of one answer about their owner, or of one survey.
    #[must_use]
    pub fn of_answer(mut self, name: blake3::Hash) -> Self {
        self.place.graph ^=
            u64::from_le_bytes(*name.as_bytes().first_chunk().expect("a hash is longer"));
        self.place.versions = [OF_ANSWER, MODEL_VERSION];
        self
    }

    pub async fn load_answer<T: DeserializeOwned + Send + 'static>(&self) -> Option<T> {
        self.fetch().await
    }

    pub async fn save_answer(&self, answer: Arc<impl Serialize + Send + Sync + 'static>) {
        self.keep(|| answer, HEDGE_DELAY).await;
    }

    fn for_mends(&self) -> Self {
        Self { place: Place { is_for_mends: true, ..self.place }, ..self.clone() }
    }

    /// At least what [`LossTable::for_mends`] keeps.
    pub async fn load_for_mends(&self) -> Option<LossTable> {
        match self.for_mends().load().await {
            None => self.load().await,
            found => found,
        }
    }

    pub async fn save(&self, table: Arc<LossTable>) {
        if matches!(self.place.owner, Owner::Trace(_)) {
            let whole = table.clone();
            self.for_mends().keep(move || Arc::new(whole.for_mends()), HEDGE_DELAY).await;
        }
        self.keep(|| table, HEDGE_DELAY).await;
    }

    /// Tasks that found no copy would each read the whole trace, so it waits longer.
    pub async fn save_for_mends(&self, table: Arc<LossTable>) {
        let is_keeper = self.servers[0] == self.server.id;
        self.for_mends().keep(|| table, if is_keeper { HEDGE_DELAY } else { KEEPER_TIMEOUT }).await;
    }

    async fn keep<T: Serialize>(
        &self,
        table: impl FnOnce() -> Arc<T> + Send + 'static,
        wait: Duration,
    ) {
        let encode = || postcard::to_stdvec(&*table()).expect("a table is plain data");
        if let Ok(encoded) = spawn_blocking(encode).await {
            self.send(&self.servers, encoded.into(), wait).await;
        }
    }

    /// A keeper that takes longer than `wait` gets its copy in the background.
    async fn send(&self, servers: &[ServerId], encoded: Bytes, wait: Duration) {
        let (server, servers, request) =
            (self.server.clone(), servers.to_vec(), Keep(self.place, Payload(encoded)));
        let (done, is_done) = tokio::sync::oneshot::channel();
        self.server.spawn(async move {
            join_all(servers.iter().map(|&id| server.net.call(id, &request, KEEPER_TIMEOUT))).await;
            done.send(()).ok();
        });
        timeout(wait, is_done).await.ok();
    }
}
