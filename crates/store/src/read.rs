//! Reading records whose ids are known: this server's copy, then the holders', then anyone's.
//!
//! Whatever is returned matches its hash. A server that lacks a record only sends the search on,
//! and one that counts as down is asked all the same.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{self, StreamExt};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_schedule::{Health, Limits};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::inventory::changing;
use crate::pack::Log;
use crate::record::{Group, Id};
use crate::store::{ASK_TIMEOUT, BULK_TIMEOUT, persist};
use crate::write::SMALL_BYTES;
use crate::{Owner, Store, StoreError};

pub(crate) const WIDE_SEARCHES: usize = 16;
const ASKED_AT_ONCE: usize = 16;

#[derive(Serialize, Deserialize)]
struct Fetch<const SMALL: bool> {
    owner: Owner,
    ids: Vec<Id>,
}

impl<const SMALL: bool> Request for Fetch<SMALL> {
    const NAME: &'static str = if SMALL { "store.fetch.small" } else { "store.fetch" };
    const LANE: Lane = if SMALL { Lane::Fast } else { Lane::Bulk };
    const CANCELLABLE: bool = true;
    type Reply = Result<Vec<Option<Payload>>, StoreError>;
}

/// Records with the same holders that are wanted, and about how large they are together.
#[derive(Clone, Copy)]
pub(crate) struct Wanted<'a> {
    pub owner: Owner,
    pub ids: &'a [Id],
    pub size_bytes: usize,
}

/// Tries `servers` in order until `take` is satisfied by a reply, and says whether it was.
///
/// The next is asked as soon as one disappoints or `delay` passes, so a paused server costs little.
pub(crate) async fn ask_in_turn<T, F: Future<Output = T>>(
    servers: Vec<ServerId>,
    delay: Duration,
    ask: impl Fn(ServerId) -> F,
    mut take: impl FnMut(T) -> bool,
) -> bool {
    let take = |_, reply| take(reply).then_some(());
    ripplecast_net::hedge(servers, ask, |_| tokio::time::sleep(delay), take).await.is_some()
}

/// Which of a search's failures to give. Data is away only if every server that is up has answered.
fn weight(error: &StoreError) -> u8 {
    match error {
        StoreError::Away(_) => 0,
        StoreError::Disk(_) => 2,
        _ => 1,
    }
}

impl Store {
    pub(crate) fn serve_reads(&self) {
        async fn answer(
            store: Store,
            owner: Owner,
            ids: Vec<Id>,
        ) -> <Fetch<true> as Request>::Reply {
            let found = store.read_here(owner, ids).await?;
            Ok(found.into_iter().map(|bytes| bytes.map(Payload)).collect())
        }
        self.handle(|store, Fetch::<true> { owner, ids }| answer(store, owner, ids));
        self.handle(|store, Fetch::<false> { owner, ids }| answer(store, owner, ids));
    }

    async fn read_here(
        &self,
        owner: Owner,
        ids: Vec<Id>,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        self.load(owner).await;
        let log = self.0.packs.log(owner);
        let may_have = |log: &Arc<Log>| {
            let index = log.index.read();
            ids.iter().any(|&id| index.may_name(id))
        };
        match log.filter(|log| log.is_blind() || may_have(log)) {
            Some(log) => Ok(self.offload(move || log.read(&ids)).await?),
            None => Ok(vec![None; ids.len()]),
        }
    }

    /// Those of the records that one server has.
    pub(crate) async fn read_from(
        &self,
        server: ServerId,
        Wanted { owner, ids, size_bytes }: Wanted<'_>,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let ids = ids.to_vec();
        if server == self.id() {
            return self.read_here(owner, ids).await;
        }
        let verify = |ids: Vec<Id>, found: Vec<Option<Payload>>| {
            let good =
                |(id, payload): (Id, Option<Payload>)| payload.map(|p| p.0).filter(|b| id.names(b));
            ids.into_iter().zip(found).map(good).collect()
        };
        if size_bytes <= SMALL_BYTES {
            let fetch = Fetch::<true> { owner, ids };
            let found = self.call(server, &fetch, ASK_TIMEOUT).await??;
            return Ok(verify(fetch.ids, found));
        }
        let fetch = Fetch::<false> { owner, ids };
        let found = self.call(server, &fetch, BULK_TIMEOUT).await??;
        Ok(self.offload(move || verify(fetch.ids, found)).await)
    }

    /// The same for a server that counts as down. It is waited for only while it answers pings.
    async fn read_from_down(
        &self,
        server: ServerId,
        wanted: Wanted<'_>,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let is_silent =
            |health: &Health, _| health.is_silent(server, Limits { leniency: 0 }).then_some(());
        let peers = [server];
        let reply = tokio::select! {
            biased;
            reply = timeout(ASK_TIMEOUT, self.read_from(server, wanted)) => reply.ok(),
            () = self.0.net.watch(&peers, is_silent) => None,
        };
        // A server whose disk fails counts as down, but runs, and is not one to forget.
        let has_answered = |reply: &_| matches!(reply, Ok(_) | Err(StoreError::Disk(_)));
        reply.filter(has_answered).unwrap_or(Err(StoreError::Away(server)))
    }

    /// One search. `None` means that every member answered, and some record was on none of them.
    pub(crate) async fn search(
        &self,
        wanted: Wanted<'_>,
    ) -> Result<Option<Vec<Bytes>>, StoreError> {
        let Some(first) = wanted.ids.first() else { return Ok(Some(Vec::new())) };
        let layout = self.layout();
        let group = Group { owner: wanted.owner, number: first.group() };
        let mut near = layout.holders(group);
        // Readers start at different holders, since all of them may want the same blob.
        let start = self.id().0 as usize % near.len().max(1);
        near.rotate_left(start);
        near.retain(|server| *server != self.id());
        self.0.net.sort_by_health(&mut near);
        near.insert(0, self.id());

        let (mut found, mut failure) = (vec![None; wanted.ids.len()], None);
        let mut take = |reply: Result<Vec<Option<Bytes>>, StoreError>| {
            match reply {
                Ok(reply) => {
                    found.iter_mut().zip(reply).for_each(|(old, new)| *old = old.take().or(new))
                }
                Err(error) => {
                    failure = failure.take().into_iter().chain([error]).max_by_key(weight)
                }
            }
            found.iter().all(Option::is_some)
        };
        let ask = async |server| match layout.is_live(server) {
            true => self.read_from(server, wanted).await,
            false => self.read_from_down(server, wanted).await,
        };
        let delay = Duration::from_millis(150 + wanted.size_bytes as u64 / 8_000);
        let mut unanswered = near[1..].to_vec();
        let take_near = |(server, reply)| {
            let is_all = take(reply);
            // The next read is not to wait for those again.
            if let Some(at) = unanswered.iter().position(|&own| own == server) {
                let overtaken = unanswered[..at].iter().filter(|_| is_all);
                overtaken.for_each(|&late| self.0.net.note_overtaken(late));
                unanswered.remove(at);
            }
            is_all
        };
        let ask_near = |server| ask(server).map(move |reply| (server, reply));
        if !ask_in_turn(near.clone(), delay, ask_near, take_near).await {
            let _turn = self.0.wide_searches.acquire().await;
            let mut others = layout.ranking(group);
            others.retain(|server| !near.contains(server));
            let mut replies = stream::iter(others).map(ask).buffer_unordered(ASKED_AT_ONCE);
            while replies.next().await.is_some_and(|reply| !take(reply)) {}
        }
        if let Some(all) = found.into_iter().collect() {
            return Ok(Some(all));
        }
        if self.is_deleted(wanted.owner) {
            return Err(StoreError::Deleted(wanted.owner));
        }
        let in_flux = layout.epoch == 0 || layout.epoch != self.layout().epoch;
        failure.or(in_flux.then(changing)).map_or(Ok(None), Err)
    }

    /// With no peer to mend a disk's failure, waiting for long would only hide its cause.
    pub(crate) fn word_read_error(&self, error: StoreError) -> StoreError {
        match error {
            StoreError::Disk(cause) if self.0.settings.single_copy => StoreError::Unreadable(cause),
            other => other,
        }
    }

    /// Records that are known to have been saved. It does not wait for servers that are down, since
    /// its caller holds threads and memory that others need.
    pub(crate) async fn read(&self, wanted: Wanted<'_>) -> Result<Vec<Bytes>, StoreError> {
        let is_alone = self.0.settings.single_copy;
        let search = || async {
            match self.search(wanted).await {
                Err(away @ StoreError::Away(_)) => Ok(Err(away)),
                other => other.map(Ok).map_err(|error| self.word_read_error(error)),
            }
        };
        let mut failure = StoreError::Lost(wanted.owner);
        // One search can miss a record that is moving, or on a member not yet heard of.
        for pause_ms in [0, 100, 500, 1500] {
            if pause_ms > 0 {
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            }
            match persist(search).await.flatten() {
                Ok(Some(found)) => return Ok(found),
                Ok(None) if is_alone => break,
                Ok(None) => {}
                Err(error @ StoreError::Unreadable(_)) => failure = error,
                Err(error) => return Err(error),
            }
        }
        Err(failure)
    }

    pub(crate) async fn read_one(
        &self,
        owner: Owner,
        id: Id,
        size_bytes: usize,
    ) -> Result<Bytes, StoreError> {
        Ok(self.read(Wanted { owner, ids: &[id], size_bytes }).await?.swap_remove(0))
    }
}
