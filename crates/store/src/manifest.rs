//! Manifests: which chunks make up each rank, chosen by the hash that the rank declared.
//!
//! A group's manifest lists its ranks; a trace's root lists the hashes of its groups' manifests.
//! Both are a version byte and then postcard. A manifest may go on to list *leftovers*: what had
//! arrived and is no part of the trace, such as chunks beyond a gap. A root may go on to name
//! the owner of the chunks.

use bytes::Bytes;
use ripplecast_trace::{ChunkHash, RankDeclaration, RankHasher, RankId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::inventory::Sightings;
use crate::prefix::RankPrefix;
use crate::record::{Id, Key};
use crate::write::declaration_record;
use crate::{ChunkInfo, Owner, RankManifest, StoreError};

const VERSION: u8 = 1;
/// In its place, for a group of a [prefix](crate::prefix).
const PREFIX_VERSION: u8 = 2;
/// Bounds the search among the variants that earlier releases took, to about 20 ms.
const SEARCH_HASHES: usize = 1 << 17;

pub fn encode<T: Serialize>(items: &[T]) -> Bytes {
    postcard::to_extend(items, vec![VERSION]).expect("a manifest serialises").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>, StoreError> {
    let items = bytes.strip_prefix(&[VERSION]).and_then(|rest| postcard::from_bytes(rest).ok());
    items.ok_or_else(|| {
        StoreError::Invalid("the trace was sealed by another release; import it again".into())
    })
}

/// `chunks_of` is given for a [prefix](crate::prefix), whose chunks lie under another owner.
pub fn encode_root(manifests: &[ChunkHash], chunks_of: Option<Owner>) -> Bytes {
    let Some(owner) = chunks_of else { return encode(manifests) };
    postcard::to_extend(&owner, encode(manifests).to_vec()).expect("an owner serialises").into()
}

pub fn encode_prefix(ranks: &[RankPrefix]) -> Bytes {
    postcard::to_extend(ranks, vec![PREFIX_VERSION]).expect("a manifest serialises").into()
}

/// None for a group's manifest that lists its chunks.
pub fn decode_prefix(bytes: &[u8]) -> Option<Vec<RankPrefix>> {
    postcard::from_bytes(bytes.strip_prefix(&[PREFIX_VERSION])?).ok()
}

pub fn chunks_of(root: &[u8]) -> Option<Owner> {
    postcard::from_bytes::<(Vec<ChunkHash>, Owner)>(root.get(1..)?).ok().map(|(_, owner)| owner)
}

pub fn encode_group(ranks: &[RankManifest], leftovers: &[Id]) -> Bytes {
    match leftovers {
        [] => encode(ranks),
        _ => postcard::to_extend(leftovers, encode(ranks).to_vec()).expect("ids serialise").into(),
    }
}

pub fn leftovers(manifest: &[u8]) -> Vec<Id> {
    let both = manifest.get(1..).map(postcard::from_bytes::<(Vec<RankManifest>, Vec<Id>)>);
    both.and_then(Result::ok).map(|(_, leftovers)| leftovers).unwrap_or_default()
}

/// One group's part of a seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSeal {
    pub manifest: ChunkHash,
    pub missing_ranks: u64,
    pub chunks: u64,
    pub events: u64,
    pub bytes: u64,
}

impl GroupSeal {
    pub fn of(manifest: ChunkHash, ranks: &[RankManifest]) -> Self {
        let chunks = || ranks.iter().flat_map(|rank| &rank.chunks);
        Self {
            manifest,
            missing_ranks: ranks.iter().filter(|rank| !rank.declared).count() as u64,
            chunks: chunks().count() as u64,
            events: ranks.iter().map(|rank| rank.events).fold(0, u64::saturating_add),
            bytes: chunks().map(|chunk| u64::from(chunk.bytes)).sum(),
        }
    }
}

pub fn chunk_ids(manifest: &RankManifest) -> impl Iterator<Item = Id> {
    let id = |(number, chunk): (u32, &ChunkInfo)| Id {
        key: Key::Chunk { rank: manifest.rank, number },
        hash: chunk.hash,
    };
    (0..).zip(&manifest.chunks).map(id)
}

/// A rank's chunks, and its declaration if it is whole.
pub fn ids(manifest: &RankManifest) -> impl Iterator<Item = Id> {
    let declared = manifest.declared.then(|| declaration_record(&declaration(manifest)).id);
    chunk_ids(manifest).chain(declared)
}

/// What a whole rank must have declared.
pub fn declaration(manifest: &RankManifest) -> RankDeclaration {
    let RankManifest { rank, events, .. } = *manifest;
    let hash = fold(RankHasher::default().hash(), manifest.chunks.iter());
    RankDeclaration { rank, chunks: manifest.chunks.len() as u32, events, hash }
}

fn fold<'a>(before: ChunkHash, chunks: impl Iterator<Item = &'a ChunkInfo>) -> ChunkHash {
    let mut hasher = RankHasher::after(before);
    chunks.for_each(|chunk| hasher.push(chunk.hash));
    hasher.hash()
}

pub enum Verdict {
    Whole(RankManifest),
    Short { prefix: RankManifest, reason: String },
}

/// Those of each of a rank's chunks, from `first` up to a gap.
pub fn variants(rank: RankId, first: u32, seen: &Sightings) -> Vec<Vec<ChunkInfo>> {
    let variants = (first..=u32::MAX).map(|number| {
        let variants = seen.variants(Key::Chunk { rank, number }).into_iter();
        variants.map(|(id, seen)| ChunkInfo { hash: id.hash, bytes: seen.bytes }).collect()
    });
    variants.take_while(|all: &Vec<_>| !all.is_empty()).collect()
}

/// Holds the chunks that were seen against a rank's declarations.
pub fn check_rank(rank: RankId, declarations: &[RankDeclaration], seen: &Sightings) -> Verdict {
    let variants = variants(rank, 0, seen);
    let (mut reason, mut whole) = (format!("rank {rank} has not finished"), Vec::new());
    for declared in declarations.iter().filter(|declared| declared.rank == rank) {
        let Some(variants) = variants.get(..declared.chunks as usize) else {
            let (missing, all) = (variants.len(), declared.chunks);
            reason =
                format!("chunk {missing} of the {all} that rank {rank} declared has not arrived");
            continue;
        };
        if let Some(chunks) = choose(variants, RankHasher::default().hash(), declared.hash) {
            let events = declared.events;
            whole.push(RankManifest { rank, declared: true, events, chunks });
            continue;
        }
        reason = format!("the chunks of rank {rank} do not match the hash that it declared");
    }
    // A guess between two values that an earlier release took could join two jobs' events.
    match whole.len() {
        0 => {}
        1 => return Verdict::Whole(whole.remove(0)),
        _ => {
            reason = format!(
                "two different uploads of rank {rank} are whole, and nothing says which is meant: \
                 import the right one under another name"
            );
        }
    }
    let chunks = variants.iter().take_while(|all| all.len() == 1).map(|all| all[0]).collect();
    Verdict::Short { prefix: RankManifest { rank, declared: false, events: 0, chunks }, reason }
}

/// One variant of each chunk, such that they lead from the hash `before` them to `hash`.
pub fn choose(
    variants: &[Vec<ChunkInfo>],
    before: ChunkHash,
    hash: ChunkHash,
) -> Option<Vec<ChunkInfo>> {
    let mut picks = vec![0; variants.len()];
    for _ in 0..=SEARCH_HASHES / variants.len().max(1) {
        let chosen = || variants.iter().zip(&picks).map(|(all, &pick)| &all[pick]);
        if fold(before, chosen()) == hash {
            return Some(chosen().copied().collect());
        }
        let next = (0..picks.len()).find(|&chunk| picks[chunk] + 1 < variants[chunk].len())?;
        picks[next] += 1;
        picks[..next].fill(0);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inventory::Sighting;

    fn fold<'a>(chunks: impl Iterator<Item = &'a ChunkInfo>) -> ChunkHash {
        super::fold(RankHasher::default().hash(), chunks)
    }

    fn choose(variants: &[Vec<ChunkInfo>], hash: ChunkHash) -> Option<Vec<ChunkInfo>> {
        super::choose(variants, RankHasher::default().hash(), hash)
    }

    fn chunk(byte: u8) -> ChunkInfo {
        ChunkInfo { hash: ChunkHash::of(&[byte]), bytes: 1 }
    }

    #[test]
    fn the_declared_hash_chooses_among_variants() {
        let variants = [vec![chunk(1), chunk(2)], vec![chunk(3)], vec![chunk(4), chunk(5)]];
        let wanted = vec![chunk(1), chunk(3), chunk(5)];
        assert_eq!(choose(&variants, fold(wanted.iter())), Some(wanted));
        assert_eq!(choose(&variants, fold([chunk(1), chunk(3), chunk(6)].iter())), None);
    }

    #[test]
    fn a_rank_is_cut_before_a_chunk_whose_two_values_may_both_have_been_acknowledged() {
        // A lost disk, or a join, takes the votes of bytes that were acknowledged.
        for votes in [[2, 1], [1, 0], [1, 1], [3, 2], [3, 0]] {
            let (rank, mut seen) = (RankId(0), Sightings::default());
            for (number, byte, votes) in [(0, 0, 3), (1, 1, votes[0]), (1, 2, votes[1]), (2, 3, 3)]
            {
                let id = Id { key: Key::Chunk { rank, number }, hash: chunk(byte).hash };
                seen.0.insert(id, Sighting { votes, bytes: 1, ..Sighting::default() });
            }
            let Verdict::Short { prefix, .. } = check_rank(rank, &[], &seen) else { panic!() };
            assert_eq!(prefix.chunks, [chunk(0)]);
        }
    }

    #[test]
    fn a_rank_that_is_whole_in_two_ways_is_not_sealed_as_either() {
        let (rank, mut seen) = (RankId(0), Sightings::default());
        let declared = [1, 2].map(|byte| {
            let id = Id { key: Key::Chunk { rank, number: 0 }, hash: chunk(byte).hash };
            seen.0.insert(id, Sighting { bytes: 1, ..Sighting::default() });
            RankDeclaration { rank, chunks: 1, events: 1, hash: fold([chunk(byte)].iter()) }
        });
        assert!(matches!(check_rank(rank, &declared[1..], &seen), Verdict::Whole(_)));
        let Verdict::Short { reason, prefix } = check_rank(rank, &declared, &seen) else {
            panic!()
        };
        assert!(reason.contains("two different uploads") && prefix.chunks.is_empty());
    }

    #[test]
    fn damaged_manifests_give_an_error_or_a_value_no_larger_than_their_bytes() {
        let chunks = (0..9).map(chunk).collect();
        let rank = RankManifest { rank: RankId(3), declared: true, events: 9, chunks };
        let good = encode(std::slice::from_ref(&rank));
        assert_eq!(decode(&good), Ok(vec![rank]));
        let mut random = fastrand::Rng::with_seed(2);
        for _ in 0..20_000 {
            let mut bytes = good.to_vec();
            bytes[random.usize(..8)] = random.u8(..);
            bytes.truncate(random.usize(..2 * good.len()));
            let ranks = decode::<RankManifest>(&bytes).unwrap_or_default();
            assert!(ranks.iter().map(|rank| rank.chunks.len() * 17).sum::<usize>() <= bytes.len());
        }
    }
}
