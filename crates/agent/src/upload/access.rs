//! Gives a job's token to the prolog's cluster, once that is seen to be the one which the job names,
//! and to take no token of the prolog's. That may be one from the shell in which the job was submitted.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ripplecast_api::{ApiError, Client, ClientConfig, ErrorKind};

use crate::settings::Cluster;

#[derive(Clone)]
pub struct Access {
    cluster: Arc<Cluster>,
    client: Client,
    with_jobs_token: Arc<OnceLock<Client>>,
}

impl Access {
    pub fn new(mut cluster: Cluster, patience: Duration) -> Result<Self, ApiError> {
        cluster.config.patience = patience;
        let client = Client::new(&cluster.config)?;
        Ok(Self { cluster: cluster.into(), client, with_jobs_token: Arc::default() })
    }

    /// While a token is withheld, this asks the servers anew.
    pub fn client(&self) -> &Client {
        let confirm = || {
            let Cluster { config, withheld: Some(jobs) } = &*self.cluster else { return None };
            let is_refused = |error: ApiError| error.kind == ErrorKind::Unauthenticated;
            (config.token.is_none() || self.client.trace("any").is_err_and(is_refused))
                .then_some(())?;
            self.client.shares_cluster_with(&Client::new(jobs).ok()?).then_some(())?;
            let config = ClientConfig { token: jobs.token.clone(), ..config.clone() };
            let client = Client::new(&config).ok()?;
            Some(self.with_jobs_token.get_or_init(|| client))
        };
        self.with_jobs_token.get().or_else(confirm).unwrap_or(&self.client)
    }
}
