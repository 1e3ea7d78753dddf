//! Which servers fail together.
//!
//! A container has a host name of its own, so its name says nothing about where it runs. It takes
//! the name of another server on its kernel: one outside any container if there is one. A server
//! outside a container always keeps its name, since virtual machines that were resumed from one
//! snapshot share a boot id.
//!
//! Copies were placed under the names of their time. So until a complete count has found them all on
//! their holders, a server whose machine or zone has a new name may share copies with any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use ripplecast_store::Relabelling;
use serde::{Deserialize, Serialize};

use super::{Catalogue, Member, Rules};

/// The running kernel under a server whose machine was not named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kernel {
    pub boot_id: u128,
    /// Whether the server's host name is not the kernel's own.
    pub in_container: bool,
}

impl Catalogue {
    pub(super) fn name_machines(&mut self) {
        if !self.members.values().any(|it| it.kernel.is_some_and(|kernel| kernel.in_container)) {
            return;
        }
        let mut names = BTreeMap::new();
        for member in self.members.values() {
            if let Some(kernel) = member.kernel {
                let own = (kernel.in_container, member.profile.machine.clone());
                let first = names.entry(kernel.boot_id).or_insert_with(|| own.clone());
                *first = own.min(std::mem::take(first));
            }
        }
        for member in self.members.values_mut() {
            let shared = member.kernel.filter(|it| it.in_container).map(|it| &names[&it.boot_id].1);
            if let Some(name) = shared.filter(|&name| *name != member.machine) {
                Arc::make_mut(member).machine = name.clone();
            }
        }
    }

    /// To be called before the members' present machines are noted.
    pub(super) fn note_relabelled(&mut self) {
        if self.rules < Rules::V5 {
            return;
        }
        let relabelling = Relabelling { when: self.now(), is_counted: false };
        let is_renamed =
            |it: &&Arc<Member>| self.noted_machine(it.id).is_some_and(|name| name != it.domain);
        let renamed = Vec::from_iter(self.members.values().filter(is_renamed).map(|it| it.id));
        let relabelled = Arc::make_mut(&mut self.relabelled);
        relabelled.retain(|id, _| self.members.contains_key(id));
        relabelled.extend(renamed.into_iter().map(|id| (id, relabelling)));
    }

    pub(super) fn has_uncounted_labels(&self) -> bool {
        self.relabelled.values().any(|it| !it.is_counted)
    }

    /// Members with the same name here have never counted as two machines for any stored copy.
    pub(super) fn proven_machine(&self, member: &Member) -> String {
        match self.relabelled.get(&member.id) {
            Some(Relabelling { is_counted: false, .. }) => format!("\0{}", member.id),
            _ => member.domain.clone(),
        }
    }

    /// Whether all members, up or down, are on one machine.
    pub fn is_on_one_machine(&self) -> bool {
        let mut machines = self.members.values().map(|member| &member.domain);
        let first = machines.next();
        machines.all(|machine| Some(machine) == first)
    }
}
