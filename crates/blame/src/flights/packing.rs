//! Lists of paths as they travel between servers: figure by figure, in about 20 bytes a path. A job may have a million.

use std::sync::OnceLock;

use bytes::Bytes;
use itertools::Itertools;
use ripplecast_tile::packed::{PADDING, push_all, take_all};
use ripplecast_tile::{compress_lightly, decompress_lightly};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::closing::{Class, Path};

/// What a path has, as some numbers. Those that are mostly small or mostly alike take least room.
pub(super) trait Figures: Sized {
    const COUNT: usize;
    fn figure(&self, at: usize) -> i64;
    fn of(figure: impl Fn(usize) -> i64) -> Self;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Packed {
    classes: Vec<Class>,
    /// For each path: how far its rank is from the one before, and its peer from its rank, and its class.
    /// The ranks of a grid repeat those, so they are compressed.
    keys: Bytes,
    figures: Bytes,
}

/// A list that goes to many servers. It is packed once, and passed on as it came.
#[derive(Clone, Debug)]
pub(crate) struct Handout<T> {
    pub(super) all: Vec<(Path, T)>,
    packed: OnceLock<Packed>,
}

impl<T> FromIterator<(Path, T)> for Handout<T> {
    fn from_iter<I: IntoIterator<Item = (Path, T)>>(all: I) -> Self {
        Self { all: Vec::from_iter(all), packed: OnceLock::new() }
    }
}

impl<T: Figures> Serialize for Handout<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.packed.get_or_init(|| pack(&self.all)).serialize(to)
    }
}

impl<'a, T: Figures> Deserialize<'a> for Handout<T> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let packed = Packed::deserialize(from)?;
        Ok(Self { all: unpack(&packed)?, packed: packed.into() })
    }
}

pub(super) fn serialize<T: Figures, S: Serializer>(
    all: &[(Path, T)],
    to: S,
) -> Result<S::Ok, S::Error> {
    pack(all).serialize(to)
}

pub(super) fn deserialize<'a, T: Figures, D: Deserializer<'a>>(
    from: D,
) -> Result<Vec<(Path, T)>, D::Error> {
    unpack(&Packed::deserialize(from)?)
}

fn pack<T: Figures>(all: &[(Path, T)]) -> Packed {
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
    Packed { classes, keys: packed_keys.into(), figures: figures.into() }
}

fn unpack<T: Figures, E: Error>(packed: &Packed) -> Result<Vec<(Path, T)>, E> {
    let Packed { classes, keys, figures } = packed;
    let keys = decompress_lightly(&mut &keys[..]).map_err(Error::custom)?;
    let keys: Vec<(u32, Option<i32>, usize)> =
        postcard::from_bytes(&keys).map_err(Error::custom)?;
    let (mut stream, mut rank) = (&figures[..], RankId(0));
    let figures = Vec::from_iter((0..T::COUNT).map(|_| take_all(&mut stream, keys.len())));
    if stream != PADDING || keys.iter().any(|key| key.2 >= classes.len()) {
        return Err(Error::custom("a list of paths is damaged"));
    }
    let path = |(place, (step, peer, class)): (usize, (u32, Option<i32>, usize))| {
        rank.0 += step;
        let peer = peer.map(|by| RankId(rank.0.wrapping_add_signed(by)));
        let own = T::of(|at| figures[at][place] >> 1 ^ -(figures[at][place] & 1));
        (Path { rank, peer, class: classes[class] }, own)
    };
    Ok(keys.into_iter().enumerate().map(path).collect())
}
