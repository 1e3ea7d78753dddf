//! Tiles that differ from their sources only in their links. They keep their schedule, and nearly all their bytes.

use bytes::Bytes;

use super::{MISFIT, Places, Readings, Table, reading};
use crate::codec::{HEAD_BYTES, begin_program, frame};
use crate::packed::{self, PADDING, Pack, push_all, take_all};
use crate::program::{Code, LANES};
use crate::wiring::Links;
use crate::{End, Link, Part, Tile, TileError, Wiring};

/// Makes one shard's tile from its source.
///
/// A program has the dearest cost of each link, and what each edge costs less. All edges of a new link had one
/// old link and gain alike, so only the first of those changes, unless an edge would then cost less than nothing.
#[derive(Debug)]
pub struct Relink {
    /// The bytes before the program's times.
    head: Vec<u8>,
    /// How many peers, links and tracks the source has.
    counts: [usize; 3],
    /// For each link, the source's, and what it gains.
    links: Vec<(u32, Readings)>,
    /// For each pack, how many values it has. The high bit marks those of edges.
    packs: Vec<u8>,
    /// For each lane of those, its link.
    edge_link: Vec<u32>,
}

const OF_EDGES: u8 = 1 << 7;

impl Relink {
    /// Takes some new links with what each gains, and an index into those for each of a source's edges.
    pub fn new(
        (tile, places): (&Tile, &Places),
        (new_links, new_link): (&[(Link, Readings)], &[u32]),
    ) -> Result<Self, TileError> {
        let (wiring, order, mut links) =
            (&*places.wiring, &places.of_detail.order, Table::default());
        // For each new link, the old one that it last came of, and their number.
        let mut last = vec![[u32::MAX; 2]; new_links.len()];
        let mut edges = (**wiring.edges()?).clone();
        let (mut packs, mut edge_link) =
            (order.packs().to_vec(), Vec::with_capacity(edges.links.len()));
        edges.links.clear();
        let instructions = wiring.instructions.iter().filter(|it| it.code.has_pack());
        for ((pack, instruction), (_, first, own)) in
            packs.iter_mut().zip(instructions).zip(order.each_pack())
        {
            edges.links.extend((instruction.code == Code::Cut).then_some(0));
            if instruction.code != Code::Edge {
                continue;
            }
            *pack |= OF_EDGES;
            for edge in own.iter().map(|&index| (index - first) as usize) {
                let (old, new) = (places.edge_link[edge], new_link[edge] as usize);
                if last[new][0] != old {
                    last[new] = [old, links.number(&(old, new_links[new].0, new_links[new].1))];
                }
                edges.links.push(last[new][1]);
                edge_link.push(last[new][1]);
            }
        }
        let changed = Wiring {
            links: Links::new(&Vec::from_iter(links.items.iter().map(|it| it.1))),
            edge_stream: edges.to_stream(&wiring.instructions).into(),
            ..wiring.clone()
        };
        let peers = wiring.inlets.len() + wiring.outlets.len();
        Ok(Self {
            head: begin_program(&changed, tile),
            counts: [peers, wiring.links.count as usize, wiring.tracks as usize],
            links: links.items.iter().map(|it| (it.0, it.2)).collect(),
            packs,
            edge_link,
        })
    }

    /// The tile as far as that part, from as much of its source.
    pub fn tile(&self, source: &[u8], part: Part, end: Option<End>) -> Result<Bytes, TileError> {
        let [peers, links, tracks] = self.counts;
        let mut stream = Part::Program.own(source)?.get(HEAD_BYTES..).ok_or(MISFIT)?;
        frame(&mut stream)?;
        take_all(&mut stream, peers);
        let (longest_ns, old_ns) = (take_all(&mut stream, 1), take_all(&mut stream, links));
        if old_ns.len() != links {
            return Err(MISFIT);
        }
        let more_ns = |&(_, more_ns): &(u32, Readings)| more_ns[reading(end)];
        let dearest_ns = Vec::from_iter(
            self.links.iter().map(|it| (old_ns[it.0 as usize] + more_ns(it)).max(0)),
        );
        let mut bytes =
            Vec::with_capacity(self.head.len() + part.end(source)? + 8 * dearest_ns.len());
        bytes.extend_from_slice(&self.head);
        [&longest_ns, &dearest_ns].iter().for_each(|it| push_all(it, &mut bytes));
        if self.links.iter().any(|it| more_ns(it) < 0) {
            stream = self.limit(stream, (tracks, &dearest_ns), &mut bytes)?;
        }
        bytes.extend_from_slice(stream);
        Part::Program.close(&mut bytes);
        for later in [Part::Inputs, Part::Detail].into_iter().filter(|&it| it <= part) {
            bytes.extend_from_slice(later.own(source)?);
            later.close(&mut bytes);
        }
        Ok(bytes.into())
    }

    /// Copies the times as far as the last pack in which an edge would cost less than nothing, and gives the rest.
    fn limit<'a>(
        &self,
        mut uncopied: &'a [u8],
        (tracks, dearest_ns): (usize, &[i64]),
        out: &mut Vec<u8>,
    ) -> Result<&'a [u8], TileError> {
        let (mut stream, mut links) = (uncopied, &self.edge_link[..]);
        take_all(&mut stream, tracks);
        for &flagged in &self.packs {
            let (count, before) = (usize::from(flagged & !OF_EDGES), stream.len());
            let pack = Pack::take(&mut stream, count as u32);
            if flagged & OF_EDGES == 0 {
                continue;
            }
            let own = links.split_off(..count).ok_or(MISFIT)?;
            let most_ns = pack.base.saturating_add(i64::MAX >> 63u32.saturating_sub(pack.width));
            if most_ns == 0 || own.iter().all(|&link| most_ns <= dearest_ns[link as usize]) {
                continue;
            }
            let mut less_ns = [0; LANES];
            for ((lane, less_ns), &link) in (0..).zip(&mut less_ns).zip(own) {
                *less_ns = pack.get(lane).min(dearest_ns[link as usize]);
            }
            out.extend_from_slice(&uncopied[..uncopied.len() - before]);
            packed::push(&less_ns[..count], out);
            uncopied = stream;
        }
        (stream == PADDING).then_some(uncopied).ok_or(MISFIT)
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.head.len() + size_of_val(&self.links[..]) + self.packs.len() + 4 * self.edge_link.len()
    }
}
