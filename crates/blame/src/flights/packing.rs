//! Lists of paths as they travel between servers: figure by figure, in about 20 bytes a path. A job may have a million.

use bytes::Bytes;
use itertools::Itertools;
use ripplecast_sim::SimError;
use ripplecast_tile::packed::{PADDING, push_all, take_all};
use ripplecast_tile::{compress_lightly, decompress_lightly};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::closing::{Class, Path};

/// What a path has, as some numbers. Those that are mostly small or mostly alike take least room.
pub(super) trait Figures: Sized {
    const COUNT: usize;
    fn figure(&self, at: usize) -> i64;
    fn of(figure: impl Fn(usize) -> i64) -> Self;
}

#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    classes: Vec<Class>,
    /// For each path: how far its rank is from the one before, and its peer from its rank, and its class.
    /// The ranks of a grid repeat those, so they are compressed.
    #[serde(serialize_with = "as_bytes")]
    keys: &'a [u8],
    #[serde(serialize_with = "as_bytes")]
    figures: &'a [u8],
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

pub(super) fn pack<T: Figures>(all: &[(Path, T)]) -> Bytes {
    let (mut places, mut before) = (FxHashMap::<Class, usize>::default(), 0);
    let keys = Vec::from_iter(all.iter().map(|(Path { rank, peer, class }, _)| {
        let (next, step) = (places.len(), rank.0 - std::mem::replace(&mut before, rank.0));
        let peer = peer.map(|peer| peer.0.wrapping_sub(rank.0) as i32);
        (step, peer, *places.entry(*class).or_insert(next))
    }));
    let classes = places.into_iter().sorted_by_key(|own| own.1).map(|own| own.0).collect();
    let (mut packed_keys, mut figures) = (Vec::new(), Vec::new());
    compress_lightly(&postcard::to_stdvec(&keys).expect("keys are plain data"), &mut packed_keys);
    for at in 0..T::COUNT {
        let folded = all.iter().map(|(_, own)| own.figure(at)).map(|it| it << 1 ^ it >> 63);
        push_all(&Vec::from_iter(folded), &mut figures);
    }
    figures.extend(PADDING);
    let packed = Packed { classes, keys: &packed_keys, figures: &figures };
    postcard::to_stdvec(&packed).expect("it is plain data").into()
}

pub(super) fn unpack<T: Figures>(packed: &[u8]) -> Result<Vec<(Path, T)>, SimError> {
    const DAMAGED: SimError = SimError::Inconsistent("a list of paths is damaged");
    let Packed { classes, mut keys, figures } = postcard::from_bytes(packed).or(Err(DAMAGED))?;
    let keys: Vec<(u32, Option<i32>, usize)> =
        postcard::from_bytes(&decompress_lightly(&mut keys)?).or(Err(DAMAGED))?;
    let (mut stream, mut rank) = (figures, RankId(0));
    let figures = Vec::from_iter((0..T::COUNT).map(|_| take_all(&mut stream, keys.len())));
    if stream != PADDING || keys.iter().any(|key| key.2 >= classes.len()) {
        return Err(DAMAGED);
    }
    let path = |(place, (step, peer, class)): (usize, (u32, Option<i32>, usize))| {
        rank.0 += step;
        let peer = peer.map(|by| RankId(rank.0.wrapping_add_signed(by)));
        let own = T::of(|at| figures[at][place] >> 1 ^ -(figures[at][place] & 1));
        (Path { rank, peer, class: classes[class] }, own)
    };
    Ok(keys.into_iter().enumerate().map(path).collect())
}
