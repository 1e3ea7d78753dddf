//! Gives communicators numbers that all their members agree on, without any message.
//!
//! Members make the communicators that have one parent, one membership and one tag in the same
//! order. So those three and a count of the ones made before name each.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use ripplecast_trace::{CommId, RankId};
use rustc_hash::FxHashMap;

use crate::rank::Hello;
use crate::wire::FORESEEN;

/// The callbacks of a communicator's attributes may run after so many others have been freed.
const MOST_FREED: usize = 64;

pub struct Comm {
    pub id: CommId,
    /// Neighbourhood collectives use another number, since they never match ordinary messages.
    pub neighbourhood: CommId,
    pub members: Rc<Members>,
    /// How many persistent collectives have been made on it: of all members, and among neighbours.
    persistent: [Cell<u64>; 2],
}

pub struct Members {
    /// The world ranks that peer numbers stand for, unless each stands for itself.
    peers: Option<Vec<RankId>>,
    pub size: u32,
    /// How many there are in both groups.
    pub all: u32,
    /// This rank's place in its own group.
    pub place: u32,
    pub inter: bool,
    /// Whether their world ranks go up with their places.
    pub ascend: bool,
    hash: u64,
}

pub fn hash(words: &[u64]) -> u64 {
    let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash is longer"))
}

impl Comm {
    fn new(id: CommId, members: Rc<Members>) -> Rc<Self> {
        let neighbourhood = CommId(hash(&[id.0]));
        Rc::new(Self { id, neighbourhood, members, persistent: Default::default() })
    }

    #[inline(always)]
    pub fn world_rank(&self, peer: i32) -> Option<RankId> {
        let peer = u32::try_from(peer).ok().filter(|&peer| peer < self.members.size)?;
        Some(self.members.peers.as_ref().map_or(RankId(peer), |peers| peers[peer as usize]))
    }

    /// A number for the next persistent collective. Those match in the order in which they are made,
    /// however members start them (MPI 4.0, section 6.13). Those `among_neighbours` are counted apart,
    /// since a member with no neighbour does not show them.
    pub fn persistent(&self, among_neighbours: bool) -> CommId {
        let id = if among_neighbours { self.neighbourhood } else { self.id };
        let made = &self.persistent[usize::from(among_neighbours)];
        CommId(hash(&[id.0, made.replace(made.get() + 1)]))
    }
}

pub struct Communicators {
    rank: RankId,
    ranks: u32,
    live: FxHashMap<u64, Rc<Comm>>,
    /// The last ones, with their handles, newest first.
    freed: VecDeque<(u64, Rc<Comm>)>,
    /// By parent, and by membership with tag. A parent's counts go when it is freed.
    made: FxHashMap<Option<CommId>, FxHashMap<u64, u64>>,
}

impl Communicators {
    pub fn new(hello: &Hello) -> Self {
        let (rank, ranks) = (hello.rank, hello.ranks);
        let world = Members {
            peers: None,
            size: ranks,
            all: ranks,
            place: rank.0,
            inter: false,
            ascend: true,
            hash: 0,
        };
        let (live, freed, made) = Default::default();
        let mut all = Self { rank, ranks, live, freed, made };
        all.create(hello.own, hello.own, 0, &[rank.0.into()], &[]);
        all.live.insert(hello.world, Comm::new(CommId::WORLD, Rc::new(world)));
        all
    }

    /// None for one that was made out of sight, or that reaches into another job.
    #[inline(always)]
    pub fn get(&self, handle: u64) -> Option<&Rc<Comm>> {
        self.live.get(&handle)
    }

    /// With no `local` group, the new one is a copy of its parent.
    pub fn create(&mut self, handle: u64, parent: u64, tag: u64, local: &[u64], remote: &[u64]) {
        let Some((comm, made)) = self.next(parent, tag, local, remote) else {
            self.free(handle);
            return self.freed.retain(|(earlier, _)| *earlier != handle);
        };
        *made += 1;
        self.live.insert(handle, comm);
    }

    /// Has [`FORESEEN`] stand for the one that [`Self::create`] would make.
    pub fn foresee(&mut self, parent: u64, tag: u64, local: &[u64], remote: &[u64]) {
        match self.next(parent, tag, local, remote) {
            Some((comm, _)) => self.live.insert(FORESEEN, comm),
            None => self.live.remove(&FORESEEN),
        };
    }

    /// With the count of those before it.
    fn next(
        &mut self,
        parent: u64,
        tag: u64,
        local: &[u64],
        remote: &[u64],
    ) -> Option<(Rc<Comm>, &mut u64)> {
        let parent = self.live.get(&parent).cloned();
        let members = match local {
            [] => parent.as_ref()?.members.clone(),
            _ => Rc::new(self.members(local, remote)?),
        };
        let parent = parent.map(|parent| parent.id);
        let kind = if tag == 0 { members.hash } else { hash(&[members.hash, tag]) };
        let made = self.made.entry(parent).or_default().entry(kind).or_default();
        let id = CommId(hash(&[parent.map_or(1, |id| id.0), kind, *made + 1]));
        Some((Comm::new(id, members), made))
    }

    /// From now on the program's world has these members. A part of the real one is not that.
    /// All of it keeps its number in any order, since some ranks learn the order late or never.
    pub fn replace_world(&mut self, handle: u64, ranks: &[u64]) {
        let Some(members) = self.members(ranks, &[]) else { return self.free(handle) };
        let id = if members.size == self.ranks { CommId::WORLD } else { CommId(members.hash) };
        self.live.insert(handle, Comm::new(id, Rc::new(Members { hash: 0, ..members })));
    }

    fn members(&self, local: &[u64], remote: &[u64]) -> Option<Members> {
        if local.iter().chain(remote).any(|&rank| rank >= self.ranks.into()) {
            return None;
        }
        let inter = !remote.is_empty();
        let peers = if inter { remote } else { local };
        let same = peers.iter().copied().eq(0..peers.len() as u64);
        Some(Members {
            peers: (!same).then(|| peers.iter().map(|&rank| RankId(rank as u32)).collect()),
            size: peers.len() as u32,
            all: (local.len() + remote.len()) as u32,
            place: local.iter().position(|&rank| rank == u64::from(self.rank.0))? as u32,
            inter,
            ascend: local.is_sorted(),
            // The two sides of an inter-communicator see its groups the other way round.
            hash: hash(local).wrapping_add(hash(remote)),
        })
    }

    pub fn rename(&mut self, old: u64, new: u64) {
        self.free(new);
        let comm = self.live.remove(&old);
        self.live.extend(comm.map(|comm| (new, comm)));
    }

    pub fn free(&mut self, handle: u64) {
        if let Some(comm) = self.live.remove(&handle) {
            self.made.remove(&Some(comm.id));
            self.freed.truncate(MOST_FREED - 1);
            self.freed.push_front((handle, comm));
        }
    }

    pub fn was_freed(&self, id: CommId) -> bool {
        self.freed.iter().any(|(_, comm)| [comm.id, comm.neighbourhood].contains(&id))
    }

    /// Has those of `handles` that were freed stand for their communicators again, and gives them.
    pub fn lend_freed(&mut self, handles: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut lent = Vec::new();
        for handle in handles {
            if !self.live.contains_key(&handle)
                && let Some((_, comm)) = self.freed.iter().find(|(own, _)| *own == handle)
            {
                self.live.insert(handle, comm.clone());
                lent.push(handle);
            }
        }
        lent
    }

    pub fn take_back(&mut self, lent: &[u64]) {
        lent.iter().for_each(|handle| _ = self.live.remove(handle));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_world_keeps_its_number_only_with_all_ranks() {
        for (ranks, is_world) in [(&[0, 1, 2][..], true), (&[0, 2, 1], true), (&[0, 1], false)] {
            let (live, freed, made) = Default::default();
            let mut all = Communicators { rank: RankId(0), ranks: 3, live, freed, made };
            all.replace_world(5, ranks);
            assert_eq!(all.get(5).unwrap().id == CommId::WORLD, is_world, "{ranks:?}");
        }
    }
}
