//! An empty file beside the packs, whose name says whose they are. It outlasts a server's identity.

use std::io;

use ripplecast_trace::ServerId;

use crate::Store;
use crate::disk::Disk;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenant {
    pub cluster: u128,
    pub server: ServerId,
}

impl Tenant {
    fn name(self) -> String {
        format!("of-{:032x}-{}", self.cluster, self.server.0)
    }

    fn parse(name: &str) -> Option<Self> {
        let (cluster, server) = name.strip_prefix("of-")?.split_once('-')?;
        let cluster = u128::from_str_radix(cluster, 16).ok()?;
        Some(Self { cluster, server: ServerId(server.parse().ok()?) })
    }

    /// Those that the files beside the packs name.
    pub fn all(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        Ok(disk.list()?.iter().filter_map(|name| Self::parse(name)).collect())
    }
}

impl Store {
    /// Who last took part with these packs, unless that was under release 0.5.0. It blocks.
    pub fn tenant(&self) -> io::Result<Option<Tenant>> {
        let Some(spare) = &self.0.spare else { return Ok(None) };
        // A folder that was copied over another has both.
        let mut tenants = Tenant::all(&*spare.disk.home)?;
        tenants.sort_by_key(|tenant| tenant.server == self.id());
        Ok(tenants.first().copied())
    }

    pub async fn set_tenant(&self, cluster: u128) -> io::Result<()> {
        let Some(spare) = &self.0.spare else { return Ok(()) };
        let (disk, own) = (spare.disk.home.clone(), Tenant { cluster, server: self.id() }.name());
        self.offload(move || {
            let mut names = disk.list()?;
            names.retain(|name| Tenant::parse(name).is_some());
            match &names[..] {
                [only] if *only == own => return Ok(()),
                [] => drop(disk.create(&own)?),
                _ => names
                    .iter()
                    .filter(|it| **it != own)
                    .try_for_each(|it| disk.rename(it, &own))?,
            }
            disk.sync_names()
        })
        .await
    }
}
