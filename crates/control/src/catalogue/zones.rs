//! Zones, such as racks: once there are three, they take the place of machines as what fails together.
//!
//! Everything that places or counts copies goes by a member's *domain*, which is its zone or else its
//! machine. So a change of zones is a [relabelling](super::machines) like any other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ripplecast_store::COPIES;
use ripplecast_trace::ServerId;

use super::{Catalogue, MAX_VOTERS, Member, Rules};

/// The most that leaves a majority of [`MAX_VOTERS`].
const VOTERS_PER_ZONE: usize = MAX_VOTERS / 2;

impl Member {
    /// Servers on one machine must never count as apart, whatever zones they were given.
    fn zone_in<'a>(
        &'a self,
        of_machine: &'a BTreeMap<String, String>,
        rules: Rules,
    ) -> Option<&'a String> {
        self.zone.as_ref().filter(|_| rules < Rules::V6).or(of_machine.get(&self.machine))
    }
}

impl Catalogue {
    /// How many zones copies are spread over. Zero if there are too few for one copy in each.
    ///
    /// A zone that is down still counts, so that its loss changes no server's domain.
    pub fn zones(&self) -> usize {
        let of_machine = self.zones_of_machines();
        let staying = self.members.values().filter(|it| !it.draining && it.zone.is_some());
        let zones =
            BTreeSet::from_iter(staying.map(|it| it.zone_in(&of_machine, self.rules))).len();
        if zones >= COPIES { zones } else { 0 }
    }

    /// While a machine's servers are restarted into another zone, the latest start speaks for all.
    fn zones_of_machines(&self) -> BTreeMap<String, String> {
        let mut zoned = Vec::from_iter(self.members.values().filter(|it| it.zone.is_some()));
        if self.rules >= Rules::V6 {
            zoned.sort_by_key(|member| member.starts);
        }
        zoned.iter().filter_map(|it| Some((it.machine.clone(), it.zone.clone()?))).collect()
    }

    pub(super) fn name_domains(&mut self) {
        let (has_zones, of_machine) = (self.zones() > 0, self.zones_of_machines());
        for member in self.members.values_mut() {
            let zone = member.zone_in(&of_machine, self.rules);
            let domain = zone.filter(|_| has_zones).unwrap_or(&member.machine);
            if *domain != member.domain {
                Arc::make_mut(member).domain = domain.clone();
            }
        }
    }

    /// How many domains take new work and data.
    pub fn domains_up(&self) -> usize {
        BTreeSet::from_iter(self.keepers().map(|member| &member.domain)).len()
    }

    /// The votes that could be given and have not been, or that one zone has too many.
    pub fn missing_voters(&self) -> usize {
        let (voters, others): (Vec<_>, Vec<_>) =
            self.keepers().partition(|member| self.voters.contains(&member.id));
        let wanted = spread_voters(voters.iter().chain(&others).copied(), |_| false);
        let surplus = if self.zones() > 0 { voters.len().saturating_sub(wanted.len()) } else { 0 };
        wanted.iter().filter(|id| !self.voters.contains(id)).count().max(surplus)
    }
}

/// Of candidates that come best first, one on each machine, in as many domains as there are.
pub(crate) fn spread_voters<'a>(
    ranked: impl IntoIterator<Item = &'a Arc<Member>>,
    comes_last: impl Fn(ServerId) -> bool,
) -> Vec<ServerId> {
    let (mut machines, mut seats) = (BTreeMap::<_, BTreeSet<_>>::new(), Vec::new());
    for member in ranked {
        let seated = machines.entry(&member.domain).or_default();
        if seated.len() < VOTERS_PER_ZONE && seated.insert(&member.machine) {
            seats.push((member.id, seated.len()));
        }
    }
    seats.sort_by_key(|&(id, in_domain)| (comes_last(id), in_domain));
    seats.truncate(MAX_VOTERS);
    // A zone with half of the votes would take the majority with it.
    if seats.len() == 2 * VOTERS_PER_ZONE
        && let Some(at) = seats.iter().rposition(|&(_, in_domain)| in_domain == VOTERS_PER_ZONE)
    {
        seats.remove(at);
    }
    seats.into_iter().map(|(id, _)| id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Caller, Change, Command, Entrant, Profile};

    fn apply(catalogue: &mut Catalogue, command: Command) {
        catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
    }

    fn start(catalogue: &mut Catalogue, id: u64, machine: u64, zone: Option<usize>) {
        let (address, machine, boot) =
            (id.to_string(), format!("m{machine}"), catalogue.version + 1);
        let profile = Profile {
            id: ServerId(id),
            home: address.clone(),
            address,
            machine,
            boot,
            ..Profile::default()
        };
        let zone = zone.map(|zone| format!("z{zone}"));
        apply(catalogue, Command::Enter(Entrant { profile, zone, ..Entrant::default() }));
    }

    fn with_zones(sizes: &[usize]) -> Catalogue {
        let mut catalogue = Catalogue::default();
        let zones = sizes.iter().enumerate().flat_map(|(zone, &size)| vec![zone; size]);
        (0..).zip(zones).for_each(|(id, zone)| start(&mut catalogue, id, id, Some(zone)));
        catalogue
    }

    fn domains(catalogue: &Catalogue) -> Vec<&str> {
        catalogue.members.values().map(|member| member.domain.as_str()).collect()
    }

    #[test]
    fn a_machine_is_in_one_zone_while_its_servers_move_one_at_a_time() {
        let mut catalogue = with_zones(&[2, 1, 1]);
        start(&mut catalogue, 4, 0, Some(0));
        start(&mut catalogue, 0, 0, Some(1));
        assert_eq!(domains(&catalogue), ["z1", "z0", "z1", "z2", "z1"]);
        // The server that is still to move keeps no zone in being.
        start(&mut catalogue, 1, 1, Some(2));
        assert_eq!(domains(&catalogue), ["m0", "m1", "m2", "m3", "m0"]);
    }

    #[test]
    fn no_zone_takes_the_majority_with_it_whatever_their_sizes() {
        for (zones, case) in (3..=6).flat_map(|n| (0..3_usize.pow(n)).map(move |case| (n, case))) {
            let sizes = Vec::from_iter((0..zones).map(|zone| 1 + case / 3_usize.pow(zone) % 3));
            let mut catalogue = with_zones(&sizes);
            let is_safe = |catalogue: &Catalogue| {
                let domains = catalogue.voters.iter().map(|id| &catalogue.members[id].domain);
                let votes = |domain| domains.clone().filter(|&it| it == domain).count();
                domains.clone().all(|domain| 2 * votes(domain) < catalogue.voters.len())
            };
            catalogue.voters = catalogue.members.keys().copied().take(MAX_VOTERS).collect();
            assert!(is_safe(&catalogue) || catalogue.missing_voters() > 0, "{sizes:?}");
            catalogue.voters = spread_voters(catalogue.workers(), |_| false).into_iter().collect();
            assert!(is_safe(&catalogue) && catalogue.missing_voters() == 0, "{sizes:?}");
        }
    }

    #[test]
    fn zones_hold_from_the_third_until_one_is_drained_and_each_change_is_a_relabelling() {
        let mut catalogue = with_zones(&[2, 1]);
        start(&mut catalogue, 3, 0, None);
        start(&mut catalogue, 4, 4, None);
        assert_eq!(domains(&catalogue), ["m0", "m1", "m2", "m0", "m4"]);
        start(&mut catalogue, 4, 4, Some(2));
        assert_eq!(domains(&catalogue), ["z0", "z0", "z1", "z0", "z2"]);

        let (by, header) = (Caller::admin(), Default::default());
        apply(&mut catalogue, Command::CreateTrace { by: by.clone(), name: "t".into(), header });
        let can_cover_first_zone = |mut catalogue: Catalogue| {
            for server in [0, 1, 3].map(ServerId) {
                let boot = catalogue.members[&server].boot;
                apply(&mut catalogue, Command::SetAlive { server, boot, alive: false });
            }
            assert_eq!(catalogue.zones(), 3);
            catalogue.can_cover(&[])
        };
        assert!(!can_cover_first_zone(catalogue.clone()), "its two machines may have both copies");
        let members_version = catalogue.members_version;
        apply(&mut catalogue, Command::Cover { members_version });
        assert!(can_cover_first_zone(catalogue.clone()));

        apply(&mut catalogue, Command::Drain { by, server: ServerId(4), draining: true });
        assert_eq!(domains(&catalogue), ["m0", "m1", "m2", "m0", "m4"]);
        assert!(catalogue.has_uncounted_labels());
    }

    #[test]
    fn copysets_from_before_the_zones_give_way_to_sets_across_them() {
        let mut catalogue = Catalogue::default();
        for (name, has_zones) in [("before", false), ("after", true)] {
            (0..27)
                .for_each(|id| start(&mut catalogue, id, id, has_zones.then_some(id as usize % 3)));
            let (by, header) = (Caller::admin(), Default::default());
            apply(&mut catalogue, Command::CreateTrace { by, name: name.into(), header });
        }
        let sets = &catalogue.eras.last().unwrap().sets;
        let zones = sets.iter().map(|set| BTreeSet::from(set.map(|id| id.0 % 3)).len());
        assert_eq!(Vec::from_iter(zones), [3; 9]);
    }
}
