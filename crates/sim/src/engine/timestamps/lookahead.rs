//! The least time that a tile's work and edges can take under a scenario. Promises rest on it.

use ripplecast_tile::packed::Pack;
use ripplecast_tile::program::{Code, LANES, lanes_of};

use super::tile::{Tracked, place_in};

#[derive(Debug, Default)]
pub(super) struct Lookahead {
    /// For each post, its track and that track's work in the window before it.
    posts: Vec<(u32, i64)>,
    /// The same work before each lane of each row, and where each row's lanes begin.
    before_ns: Vec<i64>,
    firsts: Vec<u32>,
    /// For each of the wiring's edges.
    pub cost_ns: Vec<i64>,
}

impl Lookahead {
    pub fn new(tile: &Tracked) -> Self {
        let (wiring, prices) = (tile.wiring(), &tile.run.state.prices);
        let (mut all, mut work_ns) = (Self::default(), vec![0; wiring.bundles() * LANES]);
        for row in &tile.rows {
            let mut times = &tile.run.program.times[row.cursor.times as usize..];
            all.firsts.push(all.before_ns.len() as u32);
            for own in &wiring.instructions[row.cursor.instruction as usize..row.until as usize] {
                let pack =
                    own.code.has_pack().then(|| Pack::take(&mut times, own.mask.count_ones()));
                all.cost_ns.extend((own.code == Code::Cut).then_some(0));
                for (lane, at) in lanes_of(own.mask).zip(0..) {
                    let track = row.bundle as usize * LANES + lane;
                    match (own.code, pack) {
                        (Code::Row, _) => all.before_ns.push(work_ns[track]),
                        (Code::Post, _) => all.posts.push((track as u32, work_ns[track])),
                        (Code::Work, Some(pack)) => work_ns[track] += tile.least_ns(pack.get(at)),
                        (Code::Edge, Some(pack)) => {
                            let link = tile.all_edges.links[all.cost_ns.len()] as usize;
                            let extra_ns = prices
                                .extras
                                .as_ref()
                                .map_or(0, |it| it.least_ns(&prices.link_ns, link))
                                .saturating_mul(prices.effects.most);
                            let cost_ns = tile.least_ns(prices.link_ns[link] - pack.get(at));
                            all.cost_ns.push((cost_ns + extra_ns).max(0));
                        }
                        _ => {}
                    }
                }
            }
        }
        all
    }

    /// The track of a slot that is yet to be posted, and its work from its present wait until then.
    pub fn until(&self, tile: &Tracked, slot: u32) -> (u32, i64) {
        let (track, work_ns) = self.posts[(slot - tile.wiring().carried) as usize];
        let row = tile.tracks[track as usize].row as usize;
        let lane = self.firsts[row] + place_in(tile.rows[row].mask, track);
        (track, work_ns - self.before_ns[lane as usize])
    }
}
