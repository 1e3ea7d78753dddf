//! The only way to a cluster id: an operator's `init` or `recover`, and `adopt` for what that missed.
//!
//! The server that gets the call surveys the others, holds them still, and sends each the same charter:
//! a new id, the first catalogue and the voters. Every order names the start that was surveyed, so no
//! restart and no late message repeats one. Earlier logs are set aside, and never deleted.

mod adoption;
mod arrival;
mod orders;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ripplecast_common::ApiError;
use ripplecast_net::Payload;
use ripplecast_trace::{ChunkHash, ServerId};

use self::orders::{Act, Charter, Done, Order};
pub(crate) use self::orders::{Orders, Sequel, register};
use self::survey::Found;
use crate::catalogue::Founding;
use crate::identity::ClusterId;
use crate::leader::choose_voters;
use crate::node::Node;
use crate::pins::{HOLDING_PROTOCOL, is_in_every_majority};
use crate::{Catalogue, Command, Control, Entrant, records};

/// Long enough to send the largest catalogue.
const ORDER_TIMEOUT: Duration = Duration::from_secs(30);
/// The first protocol with [`Act::Vouch`].
const VOUCHING_PROTOCOL: u8 = 6;

/// Draws a [`Catalogue::token_salt`]. That may use something up, so it waits until the founders have agreed.
#[derive(Clone)]
pub struct Salter(pub Arc<dyn Fn() -> u64 + Send + Sync>);

impl Default for Salter {
    fn default() -> Self {
        Self(Arc::new(|| 0))
    }
}

impl std::fmt::Debug for Salter {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Salter")
    }
}

/// What an operator asks for.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The server that gets the call takes part in any case.
    pub addresses: Vec<String>,
    /// Unless it is set, the operator has given up the servers at other addresses that are silent.
    pub others_may_survive: bool,
    pub salter: Salter,
    /// Whether the tokens of the earlier cluster go on working.
    pub keeps_tokens: bool,
    /// The backup that an empty cluster is to wait for.
    pub restores: Option<ChunkHash>,
}

#[derive(Clone, Debug)]
pub struct Founded {
    pub cluster: ClusterId,
    /// The addresses of the servers that are in it.
    pub servers: Vec<String>,
    /// Those of the earlier cluster's members that are not.
    pub left_out: Vec<String>,
    /// The address of the server whose catalogue it began with.
    pub source: Option<String>,
    pub has_ended_expiry: bool,
}

impl Control {
    /// Founds a cluster on empty servers.
    pub async fn init(&self, plan: Plan) -> Result<Founded, ApiError> {
        self.0.found(survey::empty_servers(&self.0, &plan.addresses).await?, plan).await
    }

    /// Founds a cluster on what is left of one that has no majority, from the newest of their logs.
    pub async fn recover(&self, plan: Plan) -> Result<Founded, ApiError> {
        self.0.found(survey::survivors(&self.0, &plan).await?, plan).await
    }
}

impl Node {
    async fn found(&self, servers: Vec<Found>, plan: Plan) -> Result<Founded, ApiError> {
        let (ticket, held) = self.hold(&servers).await?;
        let prepare = async {
            let (source, mut first) = self.newest_catalogue(&servers, &held, ticket).await?;
            let logs = servers.iter().map(|it| &it.report);
            let logs = logs.filter_map(|it| it.card.cluster.zip(it.history.clone()));
            first.note_forebear(logs.max_by_key(|(_, log)| log.last));
            let founders = held.iter().map(|held| held.entrant.clone()).collect();
            // A pin, or a longer lifetime, may be among the changes that are lost.
            let ask = |it| self.do_enough_say(&first.voters, (&servers, &held, ticket), it);
            let are_latest = ask((VOUCHING_PROTOCOL, || Act::Vouch)).await?;
            let is_sure_of_pins = ask((HOLDING_PROTOCOL, || Act::VouchForPins)).await?;
            let has_ended_expiry = !are_latest && first.end_expiry();
            let cluster = self.begin(&mut first, founders, &plan)?;
            if !is_sure_of_pins && first.retention.has_lifetime() {
                first.hold_expiry();
                first.expiry_hold().inspect(|hold| tracing::warn!("{hold}"));
            }
            Ok((cluster, first, source, has_ended_expiry))
        };
        let (cluster, first, source, has_ended_expiry) = match prepare.await {
            Ok(prepared) => prepared,
            Err(error) => return Err(self.release(&servers, ticket, error).await),
        };
        let voters = Vec::from_iter(first.voters.iter().map(|id| first.members[id].contact()));
        let catalogue = Payload(records::encode(&first).into());
        let charter = |server: &Found| {
            // The others fetch it as they join.
            let votes = first.voters.contains(&server.report.card.contact.id);
            let first = votes.then(|| catalogue.clone());
            Act::Found(Charter { cluster, voters: voters.clone(), first })
        };
        let send = |at: usize| self.order(&servers[at], ticket, charter(&servers[at]));
        // The source goes last, so that its catalogue is in some log whenever this is cut short.
        let others = (0..servers.len()).filter(|&at| source != Some(at));
        let mut sent = join_all(others.map(send)).await;
        if let Some(source) = source.filter(|_| sent.iter().all(Result::is_ok)) {
            sent.push(send(source).await);
        }
        if let Some(error) = sent.into_iter().find_map(Result::err) {
            let cure = match source.is_some() {
                true => "run `ripplecast cluster recover` again, with the servers that wait",
                false => "run it again, unless the servers become ready",
            };
            return Err(self.release(&servers, ticket, error).await.cure(cure));
        }
        crate::raft::stand_first(self).await;
        let addresses = |is_in| {
            let members = first.members.values().filter(|it| it.alive == is_in && !it.replaced);
            members.map(|member| member.address.clone()).collect()
        };
        let source = source.map(|at| servers[at].report.card.contact.address.clone());
        Ok(Founded {
            cluster,
            servers: addresses(true),
            left_out: addresses(false),
            source,
            has_ended_expiry,
        })
    }

    /// Whether a voter in every majority says yes to a question, which those from a `protocol` on can be asked.
    async fn do_enough_say(
        &self,
        voters: &BTreeSet<ServerId>,
        (servers, held, ticket): (&[Found], &[orders::Held], u64),
        (protocol, question): (u8, fn() -> Act),
    ) -> Result<bool, ApiError> {
        let mut vouchers = BTreeSet::new();
        for (server, orders::Held { entrant, .. }) in servers.iter().zip(held) {
            if voters.contains(&entrant.profile.id)
                && entrant.release.protocol >= protocol
                && matches!(self.order(server, ticket, question()).await?, Done::Vouched(true))
            {
                vouchers.insert(entrant.profile.id);
            }
        }
        Ok(is_in_every_majority(&vouchers, voters))
    }

    /// Turns `catalogue` into the first of a new cluster, and gives that one's id.
    fn begin(
        &self,
        catalogue: &mut Catalogue,
        founders: Vec<Entrant>,
        plan: &Plan,
    ) -> Result<ClusterId, ApiError> {
        let mut addresses = BTreeSet::new();
        if let Some(twice) =
            founders.iter().map(|it| &it.profile.address).find(|&it| !addresses.insert(it))
        {
            return Err(ApiError::conflict(format!("two servers say that they are at {twice}"))
                .cure("give each its own --advertise"));
        }
        let (token_salt, keeps_tokens) = (plan.salter.0(), plan.keeps_tokens);
        let (unix_ms, roll) = (self.unix_ms(), self.dice.roll());
        catalogue.refound(Founding { founders, token_salt, keeps_tokens, unix_ms, roll })?;
        let none = BTreeSet::new();
        let voters =
            choose_voters(catalogue, &none, self.contact.id, |_| false, &BTreeMap::new(), |_| true);
        assert!(voters.contains(&self.contact.id), "the server that is called is a founder");
        let command = Command::SetVoters(voters);
        catalogue
            .apply_as_agreed(&crate::Change { unix_ms, command })
            .expect("it is never refused");
        plan.restores.into_iter().for_each(|backup| catalogue.begin_restore(backup));
        Ok(ClusterId(self.settings.entropy ^ u128::from(self.dice.roll())))
    }

    /// Stops these servers' part in their clusters, so that their logs stay as they are.
    async fn hold(&self, servers: &[Found]) -> Result<(u64, Vec<orders::Held>), ApiError> {
        let ticket = self.dice.roll();
        let act = |server: &Found| Act::Hold { cluster: server.report.card.cluster };
        let mut all = Vec::new();
        for done in join_all(servers.iter().map(|it| self.order(it, ticket, act(it)))).await {
            match done {
                Ok(Done::Held(held)) => all.push(*held),
                Ok(_) => unreachable!("a hold is answered as one"),
                Err(error) => return Err(self.release(servers, ticket, error).await),
            }
        }
        Ok((ticket, all))
    }

    /// A server that misses this goes on by itself, a little later.
    async fn release(&self, servers: &[Found], ticket: u64, error: ApiError) -> ApiError {
        let release = servers.iter().map(|server| self.order(server, ticket, Act::Release));
        tokio::time::timeout(Duration::from_secs(2), join_all(release)).await.ok();
        error
    }

    /// That of the longest log, or a later one that a server has in memory. With whose it is.
    async fn newest_catalogue(
        &self,
        servers: &[Found],
        held: &[orders::Held],
        ticket: u64,
    ) -> Result<(Option<usize>, Catalogue), ApiError> {
        if servers.iter().all(|server| server.report.is_blank) {
            return Ok((None, Catalogue::default()));
        }
        let members = || (0..held.len()).filter(|&at| servers[at].report.card.cluster.is_some());
        let longest = members().max_by_key(|&at| held[at].log_end).expect("one has a cluster");
        let latest = members().max_by_key(|&at| held[at].replica_version).expect("the same");
        let read = async |at: usize, act| match self.order(&servers[at], ticket, act).await? {
            Done::Read(bytes) => records::decode::<Catalogue>(&bytes.0).map_err(ApiError::internal),
            _ => unreachable!("a read is answered as one"),
        };
        let mut newest = (Some(longest), read(longest, Act::Read).await?);
        if held[latest].replica_version > newest.1.version {
            newest = (Some(latest), read(latest, Act::Read).await?);
        }
        if newest.1.version == 0 {
            // A recovery was cut short before any new log was safe.
            for at in members() {
                let aside = read(at, Act::ReadAside).await?;
                if aside.version > newest.1.version {
                    newest = (Some(at), aside);
                }
            }
        }
        if newest.1.version == 0 {
            return Err(ApiError::conflict("none of the servers that answer holds the catalogue")
                .cure(
                    "start one that was a voter, or restore a backup with `cluster init --from`",
                ));
        }
        Ok(newest)
    }

    async fn order(&self, to: &Found, ticket: u64, act: Act) -> Result<Done, ApiError> {
        let order = Order { boot: to.report.card.boot, ticket, act };
        let reply = match to.report.card.boot == self.settings.profile.boot {
            true => self.net.call(self.contact.id, &order, ORDER_TIMEOUT).await,
            false => self.net.call_address(&to.address, &order, ORDER_TIMEOUT).await,
        };
        reply.map_err(ApiError::from).flatten().map_err(|error| ApiError {
            cause: format!("the server at {}: {}", to.address, error.cause),
            ..error
        })
    }
}

/// Founds a cluster of one on an empty folder, and says whether it has. Refuses a folder with peers.
pub(crate) async fn found_alone_if_empty(node: &Arc<Node>) -> Result<bool, ApiError> {
    let (me, identity) = (node.contact.id, node.known.lock().identity.clone());
    let logged = node.log.standing().await.membership;
    if identity.voters.iter().map(|it| it.id).chain(logged.voter_ids()).any(|id| id != me) {
        return Err(ApiError::conflict("its data folder belongs to a cluster of several servers")
            .cure(
                "start them with `ripplecast serve` and set RIPPLECAST_URL, or use another folder",
            ));
    }
    if !identity.has_cluster() && !node.is_blank().await {
        let cause = "the data folder holds data, but its control/ files are missing or damaged";
        return Err(ApiError::conflict(cause).cure("restore them, or use an empty folder"));
    }
    // One that stopped before its first snapshot was safe has noted no voter, and starts again.
    if node.log.damaged || node.log.is_empty() && !identity.voters.is_empty() {
        return Err(ApiError::internal("the only copy of the catalogue is damaged")
            .cure("restore the data folder from a backup"));
    }
    if !node.log.is_empty() {
        return Ok(false);
    }
    let plan = Plan { salter: node.settings.salter.clone(), ..Plan::default() };
    let mut first = Catalogue::default();
    let cluster = node.begin(&mut first, vec![node.entrant().await], &plan)?;
    orders::take_charter(node, cluster, Vec::new(), Some(first)).await?;
    Ok(true)
}
