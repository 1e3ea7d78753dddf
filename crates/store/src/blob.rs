//! Durable blobs: any bytes, named by their hash and replicated as chunks are.
//!
//! A blob larger than one piece is stored as its pieces and a record that lists their hashes.

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use ripplecast_schedule::{Health, Link};
use ripplecast_trace::{ChunkHash, ServerId};

use crate::read::Wanted;
use crate::record::{BATCH_BYTES, Group, Id, Key, Record, batches};
use crate::store::persist;
use crate::write::{Fence, SMALL_BYTES};
use crate::{BlobRef, Owner, Store, StoreError};

const PIECE_BYTES: usize = 4 << 20;
const TRANSFERS: usize = 4;

fn split(owner: Owner, blobs: Vec<Bytes>) -> (Vec<BlobRef>, Vec<Record>) {
    let (mut references, mut records) = (Vec::new(), Vec::new());
    for mut blob in blobs {
        let bytes = blob.len() as u64;
        if blob.len() > PIECE_BYTES {
            let mut hashes = Vec::new();
            while !blob.is_empty() {
                let piece = Record::new(Key::Blob, blob.split_to(blob.len().min(PIECE_BYTES)));
                hashes.extend(piece.id.hash.0);
                records.push(piece);
            }
            blob = hashes.into();
        }
        let record = Record::new(Key::Blob, blob);
        references.push(BlobRef { owner, hash: record.id.hash, bytes });
        records.push(record);
    }
    (references, records)
}

impl BlobRef {
    /// What saving these bytes will give, so that a blob can be saved together with one that names it.
    pub fn of(owner: Owner, bytes: Bytes) -> Self {
        split(owner, vec![bytes]).0[0]
    }

    /// Whether its own record only lists the [`pieces`] that have its bytes.
    pub fn has_pieces(&self) -> bool {
        self.bytes > PIECE_BYTES as u64
    }
}

/// The hashes in the record of a blob that has pieces.
pub fn pieces(list: &[u8]) -> impl Iterator<Item = ChunkHash> {
    list.as_chunks().0.iter().map(|hash| ChunkHash(*hash))
}

impl Store {
    /// Returns once `bytes` would survive the loss of any one machine.
    pub async fn put(&self, owner: Owner, bytes: Bytes) -> Result<BlobRef, StoreError> {
        Ok(self.put_many(owner, vec![bytes]).await?[0])
    }

    /// As [`Self::put`] for each, but sharing messages and fsyncs.
    pub async fn put_many(
        &self,
        owner: Owner,
        blobs: Vec<Bytes>,
    ) -> Result<Vec<BlobRef>, StoreError> {
        let (references, records) = if blobs.iter().map(Bytes::len).sum::<usize>() <= SMALL_BYTES {
            split(owner, blobs)
        } else {
            self.offload(move || split(owner, blobs)).await
        };
        let saves: Vec<_> = batches(&records, Record::weight_bytes)
            .into_iter()
            .map(|batch| persist(move || self.save(owner, batch)))
            .collect();
        stream::iter(saves).buffer_unordered(TRANSFERS).try_collect::<()>().await?;
        Ok(references)
    }

    /// When many machines fall silent, verdicts on them wait. So if two of a copyset have, its
    /// stand-ins are asked too, and repair later hands their copies over.
    async fn save(&self, owner: Owner, batch: &[Record]) -> Result<(), StoreError> {
        let layout = self.layout();
        let around = async {
            let group = |record: &Record| Group { owner, number: record.id.group() };
            let sets = Vec::from_iter(batch.iter().map(|record| layout.holders(group(record))));
            let mut silent = sets.concat();
            let look = |health: &Health, now| {
                let is_silent = |id: &&ServerId| health.link(now, **id) == Link::Silent;
                let is_stuck = sets.iter().any(|set| set.iter().filter(is_silent).count() > 1);
                is_stuck.then(|| Vec::from_iter(silent.iter().filter(is_silent).copied()))
            };
            silent = self.0.net.watch(&silent, look).await;
            let layout = layout.without(&silent);
            self.replicate_under(&layout, owner, batch.to_vec(), Fence::None, None).await
        };
        tokio::select! {
            biased;
            saved = self.replicate(owner, batch.to_vec(), None) => saved,
            Ok(_) = around, if layout.copysets(owner) > 0 => Ok(()),
        }
    }

    /// The records that make up a blob: its own, and then those of its pieces if it has any.
    pub(crate) async fn records_of(&self, blob: &BlobRef) -> Result<Vec<Id>, StoreError> {
        let id = |hash| Id { key: Key::Blob, hash };
        let mut ids = vec![id(blob.hash)];
        if blob.has_pieces() {
            let list = self.read_one(blob.owner, ids[0], 0).await?;
            ids.extend(pieces(&list).map(id));
        }
        Ok(ids)
    }

    /// For a blob that may never have been saved. It searches once, so it can miss one that is moving.
    pub async fn look_for(&self, blob: &BlobRef) -> Option<Bytes> {
        let ids = &[Id { key: Key::Blob, hash: blob.hash }];
        let size_bytes = if blob.has_pieces() { 0 } else { blob.bytes as usize };
        let mut found = self.search(Wanted { owner: blob.owner, ids, size_bytes }).await.ok()??;
        if blob.has_pieces() { self.get(blob).await.ok() } else { found.pop() }
    }

    pub async fn get(&self, blob: &BlobRef) -> Result<Bytes, StoreError> {
        let ids = self.records_of(blob).await?;
        if let [only] = ids[..] {
            return self.read_one(blob.owner, only, blob.bytes as usize).await;
        }
        let reads =
            Vec::from_iter(ids[1..].iter().map(|id| self.read_one(blob.owner, *id, BATCH_BYTES)));
        let mut whole = Vec::with_capacity(reads.len() * PIECE_BYTES);
        let mut pieces = stream::iter(reads).buffered(TRANSFERS);
        while let Some(piece) = pieces.try_next().await? {
            whole.extend_from_slice(&piece);
        }
        Ok(whole.into())
    }
}
