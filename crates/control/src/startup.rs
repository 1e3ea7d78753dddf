//! Decides whether a voter that has restarted may take part in Raft. It has no clock and does no I/O.
//!
//! No server can tell a disk that was rolled back from its latest. So it first asks enough other
//! voters that one of them must hold whatever it had confirmed. It takes over their highest vote, and
//! their longest log becomes its *floor*: it votes for no candidate below that, itself included. If a
//! voter stays silent, the others must also have left that one behind, by a *fence*.
//!
//! There is one rule, in [`judge`]. It allows for any number of disks that are known to be copies or
//! empty, and if there is none, for one that is old and does not show it.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_common::{ApiError, ErrorKind};
use ripplecast_trace::ServerId;

use crate::discovery::{TWIN, View};
use crate::identity::{ClusterId, Contact, FolderOrigin};
use crate::pins::Sources;
use crate::raft::{Standing, Vote, fence_above};

/// For a cluster without a majority, where the cause is not known.
pub const NO_MAJORITY_CURE: &str = "start any server that is down; if half of the voters or more are \
    gone for good or have lost their folders, run `ripplecast cluster recover`";

/// What is known of a voter's log. Where several servers speak for one voter, the last kind counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Testimony {
    Silent,
    /// Its folder runs under another name. That may be a clone, so the voter may still be there.
    Moved,
    /// A server without its log is in its place.
    Lost,
    /// It has gone on in another history.
    Rival,
    /// It answers from a copy or a damaged log.
    Suspect,
    Whole,
}

/// Why a server waits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    /// Too many voters are silent. These are their addresses.
    Silent(Vec<String>),
    /// Most voters' folders are copies, or their logs damaged.
    Copies,
    /// So many voters have lost their logs that the rest are no majority.
    Lost,
    OnlyVoter,
    /// The server at this address holds confirmed changes that no voter's log has.
    RolledBack(String),
    /// The server at this address has gone on in another cluster or history.
    Rival(String),
    /// Its own folder is empty, and the cluster of the server at this address cannot let it in.
    NoMajorityAt(String),
    /// The leader has refused its join.
    Refused(ApiError),
}

#[derive(Debug)]
pub(crate) enum Step {
    Wait(Obstacle),
    /// The voters that answer must adopt this vote, and be asked again.
    Fence(Vote),
    /// With this vote, and with the end of this log as the floor.
    Start(Standing),
}

#[derive(Clone, Copy)]
pub(crate) struct Vacancy {
    /// The one of two voters that has lost its disk.
    pub lost: ServerId,
    /// A server that is neither of them, and answers.
    pub third: ServerId,
}

/// One round of asking the other voters.
pub(crate) struct Startup {
    me: ServerId,
    cluster: ClusterId,
    own: Standing,
    is_suspect: bool,
    fence: Option<Vote>,
    /// The highest vote and the latest voters so far.
    best: Standing,
    views: Vec<View>,
}

impl Startup {
    /// With a fence, only peers that have adopted it count.
    pub fn new(
        (me, cluster): (ServerId, ClusterId),
        own: Standing,
        is_suspect: bool,
        fence: Option<Vote>,
    ) -> Self {
        Self { me, cluster, best: own.clone(), own, is_suspect, fence, views: Vec::new() }
    }

    /// Takes an answer. Only a peer's has a standing.
    pub fn hear(&mut self, view: View) {
        if let Some(standing) = &view.standing {
            assert!(view.card.cluster == Some(self.cluster) && !view.has_parted);
            if standing.vote < self.fence || view.card.contact.id == self.me {
                return;
            }
            if standing.vote > self.best.vote {
                self.best.vote = standing.vote;
            }
            if standing.membership.log_id() > self.best.membership.log_id() {
                self.best.membership = standing.membership.clone();
            }
        }
        self.views.push(view);
    }

    /// The servers in the latest membership. Each answer may change them.
    pub fn voters(&self) -> impl Iterator<Item = &Contact> {
        self.best.membership.nodes().map(|(_, voter)| voter)
    }

    /// The addresses at which peers have seen others in a voter's place.
    pub fn stand_ins(&self) -> impl Iterator<Item = &String> {
        self.views.iter().flat_map(|view| &view.stand_ins)
    }

    /// `has_joined` says that a majority has committed this start's join, which is a fence too.
    pub fn step(&self, has_joined: bool) -> Step {
        let membership = self.best.membership.membership();
        let voters = BTreeSet::from_iter(membership.voter_ids());
        let (said, has_vacancy) = (self.testimonies(), self.lost_of_pair().is_some());
        let address =
            |id| membership.get_node(&id).map(|it| it.address.clone()).unwrap_or_default();
        if let Err(obstacle) =
            judge(self.me, membership.get_joint_config(), &said, has_vacancy, address)
        {
            return Step::Wait(obstacle);
        }
        let may_be_unheard = said.values().any(|&it| it <= Testimony::Moved);
        if may_be_unheard && !has_joined && self.fence.is_none() {
            return Step::Fence(fence_above(self.best.vote));
        }
        // Only a voter can be elected, so only a voter's log can be a floor.
        let answers = self.views.iter().filter(|view| voters.contains(&view.card.contact.id));
        let last =
            answers.filter_map(|view| view.standing.as_ref()?.last).chain(self.own.last).max();
        assert!(last.is_some(), "whoever knows the voters has a log");
        assert!(self.best.vote >= self.own.vote, "a vote is never taken back");
        Step::Start(Standing { last, ..self.best.clone() })
    }

    /// Whether a voter that answers is at work in the cluster.
    pub fn has_heard_working_voter(&self) -> bool {
        self.heard().any(|view| view.card.joined_at.is_some())
    }

    fn heard(&self) -> impl Iterator<Item = &View> + Clone {
        let votes = |view: &&View| self.voters().any(|voter| voter.id == view.card.contact.id);
        self.views.iter().filter(|it| it.standing.is_some()).filter(votes)
    }

    pub fn sources(&self) -> Sources {
        let configs = self.best.membership.membership().get_joint_config();
        let (heard, id) = (self.heard(), |view: &View| view.card.contact.id);
        let at_work = heard.clone().filter(|it| it.card.joined_at.is_some()).map(id).collect();
        match configs.iter().any(|voters| voters.contains(&self.me)) {
            true => Sources {
                configs: configs.clone(),
                heard: heard.map(id).collect(),
                at_work,
                found: None,
            },
            false => Sources::default(),
        }
    }

    /// The voter for whom the others may [go on](crate::raft).
    pub fn vacancy(&self) -> Option<Vacancy> {
        let is_latest = self.own.membership.log_id() == self.best.membership.log_id();
        self.lost_of_pair().filter(|_| is_latest && matches!(self.step(true), Step::Start(_)))
    }

    /// One of only two voters that has lost its disk, if all others are whole and a third server answers.
    fn lost_of_pair(&self) -> Option<Vacancy> {
        let (membership, said) = (self.best.membership.membership(), self.testimonies());
        let mut unsound = said.iter().filter(|(_, it)| **it != Testimony::Whole);
        let (Some((&lost, Testimony::Lost)), None) = (unsound.next(), unsound.next()) else {
            return None;
        };
        let pair =
            membership.get_joint_config().iter().find(|it| it.len() == 2 && it.contains(&lost))?;
        // Two that share a place could each take one newcomer for the other's successor.
        let places =
            BTreeSet::from_iter(pair.iter().map(|id| membership.get_node(id).map(|it| it.place)));
        let peers =
            self.views.iter().filter(|it| it.standing.is_some()).map(|it| it.card.contact.id);
        let third = peers.chain([self.me]).filter(|id| !pair.contains(id)).min()?;
        (places.len() == 2).then_some(Vacancy { lost, third })
    }

    fn testimonies(&self) -> BTreeMap<ServerId, Testimony> {
        let votes = |it: &&Contact| self.best.membership.voter_ids().any(|id| id == it.id);
        self.voters().filter(votes).map(|voter| (voter.id, self.testimony(voter))).collect()
    }

    fn testimony(&self, voter: &Contact) -> Testimony {
        if voter.id == self.me {
            return if self.is_suspect { Testimony::Suspect } else { Testimony::Whole };
        }
        self.views.iter().map(|view| self.speaks_for(view, voter)).fold(Testimony::Silent, Ord::max)
    }

    fn speaks_for(&self, view: &View, voter: &Contact) -> Testimony {
        let (card, is_it) = (&view.card, view.card.contact.id == voter.id);
        let is_elsewhere = view.has_parted || card.cluster != Some(self.cluster);
        let is_twin = view.voters.iter().any(|it| it.id == voter.id && it.place == TWIN);
        // If a successor has seen it replaced, there are newer voters to ask.
        let is_seated = view.seats.is_empty() || view.seats.contains(&voter.id);
        let is_in_its_place = card.contact.place == voter.place && !is_twin && is_seated;
        match (is_it, view.standing.is_some(), card.folder_origin) {
            (true, true, FolderOrigin::Own) if !view.is_damaged => Testimony::Whole,
            (true, true, _) => Testimony::Suspect,
            (true, false, FolderOrigin::Own) if is_elsewhere => Testimony::Rival,
            (true, false, FolderOrigin::Own | FolderOrigin::Copied) if !is_elsewhere => {
                Testimony::Silent
            }
            _ if is_in_its_place => Testimony::Lost,
            (true, ..) => Testimony::Moved,
            _ => Testimony::Silent,
        }
    }
}

/// Take the voters that are silent or suspect, and oneself if none is suspect. They must be no
/// majority, in each part of a joint configuration. Then every majority has a whole log that answered.
fn judge(
    me: ServerId,
    configs: &[BTreeSet<ServerId>],
    said: &BTreeMap<ServerId, Testimony>,
    has_vacancy: bool,
    address: impl Fn(ServerId) -> String,
) -> Result<(), Obstacle> {
    if said.is_empty() {
        return Err(Obstacle::Silent(Vec::new()));
    }
    if let Some((&rival, _)) = said.iter().find(|(_, it)| **it == Testimony::Rival) {
        return Err(Obstacle::Rival(address(rival)));
    }
    for voters in configs {
        let those = |kinds: &'static [Testimony]| {
            voters.iter().copied().filter(move |id| kinds.contains(&said[id]))
        };
        let lost = those(&[Testimony::Moved, Testimony::Lost]).count();
        let suspect = lost + those(&[Testimony::Suspect]).count();
        let unnoticed = usize::from(suspect == 0 && voters.contains(&me));
        let silent = Vec::from_iter(those(&[Testimony::Silent]));
        if voters.iter().eq([&me]) {
            return Err(Obstacle::OnlyVoter);
        } else if 2 * lost >= voters.len() && !(voters.len() == 2 && has_vacancy) {
            return Err(Obstacle::Lost);
        } else if 2 * suspect > voters.len() {
            return Err(Obstacle::Copies);
        } else if 2 * (suspect + unnoticed + silent.len()) > voters.len() {
            return Err(Obstacle::Silent(silent.into_iter().map(address).collect()));
        }
    }
    Ok(())
}

impl Obstacle {
    /// The cause and its cure, for the server at `address`.
    pub fn explain(&self, address: &str) -> ApiError {
        const RECOVER: &str = "`ripplecast cluster recover`";
        let (cause, cure) = match self {
            Self::Refused(error) => return ApiError { kind: ErrorKind::Unavailable, ..error.clone() },
            Self::Silent(voters) => (
                format!(
                    "this server has restarted, and cannot tell its disk from an old copy until \
                     more voters answer: {}",
                    voters.join(", ")
                ),
                format!("start them; if they are gone for good, run {RECOVER}"),
            ),
            Self::Copies => (
                "most voters' folders are copies or damaged, so they may lack confirmed changes".into(),
                format!("to go on from them as a new cluster, run {RECOVER}"),
            ),
            Self::Lost => (
                "half of the voters or more have lost their folders, or run under other names".into(),
                format!(
                    "start any server that is down, mount any volume that is missing, and give a \
                     moved folder its former --name; if that does not help, run {RECOVER}"
                ),
            ),
            Self::NoMajorityAt(other) => (
                format!("this server's folder is empty, and the server at {other} reaches no majority that could let it in"),
                NO_MAJORITY_CURE.into(),
            ),
            Self::OnlyVoter => (
                "this server was the only voter, and cannot tell its disk from an old copy that was \
                 made before others joined"
                    .into(),
                format!("if none did, run {RECOVER}, or start it with --alone"),
            ),
            Self::RolledBack(witness) => (
                format!("the voters' disks have gone back in time: the server at {witness} has confirmed changes that they lack"),
                format!("keep that server running, and run {RECOVER}, which goes on from its catalogue"),
            ),
            Self::Rival(rival) => (
                format!("the server at {rival} has gone on in another cluster or history"),
                format!(
                    "if that one works, run `ripplecast cluster adopt {address}` there; otherwise, or \
                     to keep this side, run `ripplecast cluster recover {address}` and adopt the other"
                ),
            ),
        };
        ApiError::unavailable(cause).cure(cure)
    }
}

#[cfg(test)]
mod tests {
    use super::Testimony::*;
    use super::*;

    fn verdict(said: &[Testimony]) -> Result<(), Obstacle> {
        let said = BTreeMap::from_iter((0..).map(ServerId).zip(said.iter().copied()));
        judge(ServerId(0), &[said.keys().copied().collect()], &said, false, |id| id.to_string())
    }

    /// Whichever majority confirmed an entry, a voter that starts has heard from one that still has it.
    #[test]
    fn no_start_misses_a_confirmed_entry() {
        const KINDS: [Testimony; 6] = [Whole, Suspect, Silent, Moved, Lost, Rival];
        let mut starts = 0;
        for (size, case) in (1..=5).flat_map(|n| (0..6_usize.pow(n)).map(move |case| (n, case))) {
            let said = Vec::from_iter((0..size).map(|at| KINDS[case / 6_usize.pow(at) % 6]));
            if said[0] < Suspect || verdict(&said).is_err() {
                continue;
            }
            starts += 1;
            // With no fault in sight, its own disk may have been rolled back.
            let is_rolled_back = said.iter().all(|it| [Whole, Silent].contains(it));
            for majority in (0..1_u32 << size).filter(|it| 2 * it.count_ones() > size) {
                let has_it = |at: usize| {
                    majority >> at & 1 == 1 && said[at] == Whole && !(at == 0 && is_rolled_back)
                };
                assert!((0..said.len()).any(has_it), "{said:?} misses what {majority:b} had");
            }
        }
        assert!(starts > 100, "{starts}");
    }

    #[test]
    fn it_waits_only_where_it_must_and_says_for_what() {
        for said in [&[Whole, Whole][..], &[Suspect, Whole], &[Whole, Whole, Lost]] {
            assert_eq!(verdict(said), Ok(()));
        }
        assert_eq!(verdict(&[Whole, Whole, Whole, Silent]), Ok(()));
        assert_eq!(verdict(&[Whole, Whole, Silent]), Err(Obstacle::Silent(vec!["2".into()])));
        assert_eq!(verdict(&[Whole, Suspect, Suspect]), Err(Obstacle::Copies));
        assert_eq!(verdict(&[Whole, Lost]), Err(Obstacle::Lost));
        assert_eq!(verdict(&[Whole]), Err(Obstacle::OnlyVoter));
        assert_eq!(verdict(&[Whole, Whole, Whole, Rival]), Err(Obstacle::Rival("3".into())));
    }
}
