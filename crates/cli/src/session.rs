//! Finds the server that a command talks to: a cluster's, or the embedded one.

use ripplecast_api::{Client, ClientConfig, segment};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::embedded::Embedded;
use crate::output::{note, progress};
use crate::recordings;

/// A client, and the embedded server for as long as the client needs it.
pub struct Session {
    pub client: Client,
    embedded: Option<Embedded>,
}

impl Session {
    pub fn open() -> anyhow::Result<Self> {
        if let Some(config) = ClientConfig::from_env() {
            return Self::remote(config);
        }
        let (embedded, client) = Embedded::open()?;
        Ok(Self { client, embedded: Some(embedded) })
    }

    /// The same for a command about running jobs. On a home it uploads their spools, now and from
    /// now on.
    pub fn open_live() -> anyhow::Result<Self> {
        let session = Self::open()?;
        if session.is_embedded() {
            let client = session.client.clone();
            if let Err(error) = progress::while_busy("reading spools", || recordings::feed(&client))
            {
                note(format!("warning: a running job's spool is not all in: {error:#}"));
            }
            std::thread::spawn(move || {
                loop {
                    std::thread::sleep(recordings::FEED_EVERY);
                    // The answers then say how far they lag.
                    let _ = recordings::feed(&client);
                }
            });
        }
        Ok(session)
    }

    pub fn remote(config: ClientConfig) -> anyhow::Result<Self> {
        Ok(Self { client: Client::new(&config)?, embedded: None })
    }

    /// Asks a run a question, and shows that something is going on if the answer takes long.
    pub fn ask<R: DeserializeOwned>(
        &self,
        run: &str,
        question: &str,
        query: &impl Serialize,
    ) -> anyhow::Result<R> {
        let path = format!("/v1/runs/{}/{question}", segment(run));
        Ok(progress::while_busy(&format!("{question} {run}: working it out"), || {
            self.client.get(&path, query)
        })?)
    }

    pub fn is_embedded(&self) -> bool {
        self.embedded.is_some()
    }
}
