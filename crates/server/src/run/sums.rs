//! Adds up the totals that earlier releases stored. A long run has hundreds, each with every rank, so servers share the work.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::ApiError;
use ripplecast_net::{Lane, Payload, Request, hedge};
use ripplecast_schedule::Limits;
use ripplecast_sim::Totals;
use ripplecast_store::BlobRef;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::record;
use crate::Server;
use crate::build::usable_workers;
use crate::calls::Until;

/// How many totals a server fetches and decodes at once.
const LOADS_AHEAD: usize = 4;
/// With fewer in a share, another server would save no time.
const LEAST_SHARE: usize = 2;
/// After this long, the server that asked adds a share up too.
const LATE_AFTER: Duration = Duration::from_secs(5);

/// Asks for the sum of some stored totals.
#[derive(Serialize, Deserialize)]
pub(super) struct AddUp {
    blobs: Vec<BlobRef>,
    with_heat: bool,
}

impl Request for AddUp {
    const NAME: &'static str = "run.add_up";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, share: AddUp| async move {
        let sum = share.here(&server).await?;
        Ok(Payload(server.compute(move || record::encode(&sum)).await))
    });
}

/// Splits the work, and says who else should do each share. Reading the sums takes the asker about
/// as long as a share takes the others.
pub(super) fn shares(
    server: &Server,
    blobs: &[BlobRef],
    with_heat: bool,
) -> Vec<(AddUp, Option<ServerId>)> {
    let purpose = blobs.first().map_or(0, |blob| blob.bytes);
    let mut others = usable_workers(server, purpose);
    others.retain(|&id| id != server.id);
    let size = blobs.len().isqrt();
    let is_shared = size >= LEAST_SHARE && !others.is_empty();
    let (size, mut adders) = (if is_shared { size } else { 1 }, others.into_iter().cycle());
    let share = |own: &[BlobRef]| {
        (AddUp { blobs: own.to_vec(), with_heat }, adders.next().filter(|_| is_shared))
    };
    blobs.chunks(size).map(share).collect()
}

impl AddUp {
    /// The sum, from `adder` unless that fails or is late.
    pub(super) async fn by(
        self,
        server: &Server,
        adder: Option<ServerId>,
    ) -> Result<Totals, ApiError> {
        let Some(adder) = adder else { return self.here(server).await };
        let until = Until::SlowOrSilent(Limits { leniency: 0 });
        let ask = async |by: Option<ServerId>| {
            let Some(adder) = by else { return self.here(server).await };
            let Payload(sum) = server.call(adder, &self, until).await??;
            server.compute(move || record::decode(&sum)).await
        };
        let take = |by: Option<_>, sum: Result<_, _>| (sum.is_ok() || by.is_none()).then_some(sum);
        let sum = hedge([Some(adder), None], &ask, |_| tokio::time::sleep(LATE_AFTER), take);
        sum.await.expect("this server's own outcome is taken")
    }

    async fn here(&self, server: &Server) -> Result<Totals, ApiError> {
        let load = |blob: BlobRef| async move { record::load_any::<Totals>(server, &blob).await };
        let add = |sum: Option<Totals>, mut part: Totals| async move {
            if !self.with_heat {
                part.heat.clear();
            }
            Ok(Some(match sum {
                Some(sum) => server.compute(move || Totals::sum([sum, part])).await,
                None => part,
            }))
        };
        let parts = stream::iter(self.blobs.clone()).map(load).buffer_unordered(LOADS_AHEAD);
        Ok(parts.try_fold(None, add).await?.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_control::{Caller, Command};
    use ripplecast_sim::RankTotals;
    use ripplecast_store::Owner;
    use ripplecast_tile::Phase;
    use ripplecast_trace::{Nanos, RankId};

    use super::*;
    use crate::Config;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn shares_add_up_to_the_whole_even_if_an_adder_stops() {
        let (folder, mut servers) = (tempfile::tempdir().unwrap(), Vec::<Arc<Server>>::new());
        for name in ["a", "b", "c"] {
            let config = Config {
                join: Vec::from_iter(servers.first().map(|first| first.address.clone())),
                machine: Some(name.into()),
                threads: 1,
                ..Config::new(folder.path().join(name), "127.0.0.1:0")
            };
            let server = Server::start(config).await.unwrap();
            if servers.is_empty() {
                server.clone().init(Vec::new()).await.unwrap();
            }
            server.ready().await;
            servers.push(server);
        }
        let (asker, header) = (&servers[0], Default::default());
        asker.control.until(|catalogue| (catalogue.voters.len() == 3).then_some(())).await;
        let create = Command::CreateTrace { by: Caller::admin(), name: "t".into(), header };
        let owner = Owner::Trace(asker.control.propose(create).await.unwrap().trace().0);
        let parts = Vec::from_iter((1..11_u32).map(|at| Totals {
            ranks: vec![(
                RankId(at % 3),
                RankTotals { busy: Nanos(1 << at), ..Default::default() },
            )],
            regions: Vec::new(),
            heat: [(Phase(at / 2), vec![(0, Nanos(1 << at))])].into(),
        }));
        let encoded = parts.iter().map(record::encode).collect();
        let blobs = asker.store.put_many(owner, encoded).await.unwrap();

        let mut whole = Totals::sum(parts);
        for with_heat in [true, false] {
            let shares = shares(asker, &blobs, with_heat);
            assert!(shares.iter().any(|share| share.1 == Some(servers[2].id)));
            if !with_heat {
                whole.heat.clear();
                servers[2].stop().await;
            }
            let sums = shares.into_iter().map(|(share, adder)| share.by(asker, adder));
            assert_eq!(Totals::sum(futures::future::try_join_all(sums).await.unwrap()), whole);
        }
        servers[1].stop().await;
        asker.stop().await;
    }
}
