//! `cluster init`, `recover` and `adopt`: the operator's word on which cluster servers belong to.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::Args;
use ripplecast_api::{Adoption, ApiError, Client, ClientConfig, ErrorKind, Founded};
use ripplecast_server::access::{self, AUTHORITY_FILE, CERTIFICATE_FILE};
use ripplecast_server::plain_address;

use crate::files;
use crate::output::units::counted;
use crate::output::{Output, Text, note};

/// How long servers get to start, and then to become ready.
const PATIENCE: Duration = Duration::from_secs(60);

/// Where the servers are, and how to call them.
#[derive(Debug, Args)]
pub struct Servers {
    /// The servers, as HOST:PORT [default: those in RIPPLECAST_URL]
    #[arg(value_name = "ADDRESSES", value_delimiter = ',')]
    pub addresses: Vec<String>,
    /// Their access folder, instead of RIPPLECAST_CA and RIPPLECAST_TOKEN
    #[arg(long, value_name = "DIR")]
    access: Option<PathBuf>,
}

impl Servers {
    pub fn are_named(&self) -> bool {
        !self.addresses.is_empty() || self.access.is_some() || ClientConfig::from_env().is_some()
    }

    pub fn config(&self) -> anyhow::Result<ClientConfig> {
        // At once, since a server that does not answer is waited for.
        self.addresses.iter().try_for_each(|address| plain_address(address).map(drop))?;
        let mut config = ClientConfig::from_env_with(String::new());
        if let Some(access) = &self.access {
            config.token = Some(files::read_token(access)?);
            config.ca_file =
                access.join(CERTIFICATE_FILE).try_exists()?.then(|| access.join(AUTHORITY_FILE));
        }
        let usual = ClientConfig::from_env().map(|it| it.url).unwrap_or_default();
        let has_tls =
            config.ca_file.is_some() && (self.access.is_some() || !usual.starts_with("http:"));
        let url = |address: &String| match address.contains("://") {
            true => address.clone(),
            false => format!("{}://{address}", if has_tls { "https" } else { "http" }),
        };
        config.url = match &self.addresses[..] {
            [] if usual.is_empty() => {
                bail!("no server is named; give their addresses, as HOST:PORT")
            }
            [] => usual,
            addresses => Vec::from_iter(addresses.iter().map(url)).join(","),
        };
        Ok(config)
    }

    /// The servers may have copies of the access folder. This one must not serve for a second cluster
    /// with the same token, or keep a token that no longer works.
    fn note_token(&self, founded: &Founded) {
        if let (Some(folder), Some(token)) = (&self.access, &founded.token)
            && let Err(error) = access::note_token(folder, &founded.cluster, token)
        {
            note(format!("warning: cannot note the token in {}: {error}", folder.display()));
        }
    }
}

/// Repeats a call while servers may still be starting.
fn patiently<T>(mut call: impl FnMut() -> Result<T, ApiError>) -> Result<T, ApiError> {
    let begun = Instant::now();
    loop {
        match call() {
            Err(error) if error.is_transient() && begun.elapsed() < PATIENCE => {
                std::thread::sleep(Duration::from_millis(100));
            }
            outcome => return outcome,
        }
    }
}

fn wait_until_ready(client: &Client, url: &str) -> anyhow::Result<()> {
    let server = client.at([url])?.with_patience(Duration::ZERO);
    patiently(|| server.get::<bool>("/readyz", &[("wait_ms", 1000)]))
        .map(drop)
        .with_context(|| format!("the server at {url} has not become ready"))
}

/// Founds a cluster on these empty servers, and waits until all are ready.
pub fn init(servers: &Servers, restore: Option<String>) -> anyhow::Result<Founded> {
    let client = Client::new(&servers.config()?)?;
    let founded = patiently(|| client.init_for_restore(restore.clone()))?;
    servers.note_token(&founded);
    client.servers().iter().try_for_each(|url| wait_until_ready(&client, url))?;
    Ok(founded)
}

/// What [`init`] gave an earlier command, which may have ended before it could say so.
/// None for the user's usual cluster, whose token is set already.
pub fn recall(servers: &Servers, client: &Client) -> anyhow::Result<Option<Founded>> {
    if servers.addresses.is_empty() && servers.access.is_none() {
        return Ok(None);
    }
    let status = client.status()?;
    let founded = Founded {
        cluster: status.cluster,
        servers: status.servers.into_iter().map(|server| server.address).collect(),
        left_out: Vec::new(),
        source: None,
        expiry_ended: false,
        token: servers.config()?.token,
    };
    servers.note_token(&founded);
    Ok(Some(founded))
}

/// Whether the first of these servers that answers is in a cluster.
pub fn is_founded(client: &Client) -> Result<bool, ApiError> {
    patiently(|| {
        let servers = client.servers();
        let mut states = servers.iter().map(|url| client.server_state(url));
        let first = states.next().expect("a client has a server");
        match first.or_else(|error| states.find(Result::is_ok).unwrap_or(Err(error))) {
            // Other admins' tokens exist only in a cluster.
            Err(error) if error.kind == ErrorKind::Forbidden => Ok(true),
            state => state.map(|it| it.cluster.is_some()),
        }
    })
}

pub fn recover(servers: &Servers, keep_tokens: bool, output: Output) -> anyhow::Result<()> {
    if !servers.are_named()
        && let Some(aside) = crate::embedded::recover()?
    {
        return output.show(&serde_json::json!({ "set_aside": aside }), |text, _| {
            text.line(format!("The home goes on without the data in {}.", aside.display()));
        });
    }
    let client = Client::new(&servers.config()?)?;
    let founded = match servers.addresses.is_empty() {
        true => client.recover_all(keep_tokens)?,
        false => client.recover(keep_tokens)?,
    };
    servers.note_token(&founded);
    crate::local::warn_of_ended_expiry(&founded);
    output.show(&founded, |text, founded| {
        describe(text, founded);
        text.line(format!(
            "# Its catalogue is that of {}.",
            founded.source.as_deref().unwrap_or("")
        ));
        if !keep_tokens {
            text.line(
                "# Earlier tokens do not work in it. `ripplecast access token` makes new ones.",
            );
        }
        if !founded.left_out.is_empty() {
            text.line(format!("# Left out: {}.", founded.left_out.join(", ")));
            text.line(
                "# `ripplecast cluster adopt` takes one that returns, and `forget` gives one up.",
            );
        }
    })?;
    let has_taken_part =
        |url: &&String| founded.servers.iter().any(|it| url.ends_with(it.as_str()));
    client.servers().iter().filter(has_taken_part).try_for_each(|it| wait_until_ready(&client, it))
}

pub fn adopt(client: &Client, adoption: &Adoption, output: Output) -> anyhow::Result<()> {
    let adopted: Adoption = client.post("/v1/cluster/adopt", adoption)?;
    output.show(&adopted, |text, adopted| {
        let servers = counted(adopted.servers.len() as u64, "server");
        text.line(format!("Adopted {servers}. Each restarts by itself, and then joins."));
    })
}

/// As shell code, which selects the new token.
pub fn describe(text: &mut Text, founded: &Founded) {
    let servers = counted(founded.servers.len() as u64, "server");
    text.line(format!("# Founded cluster {} on {servers}.", founded.cluster));
    if founded.servers.len() == 1 {
        text.line("# Add another with --join before this one restarts, or it will wait again.");
    }
    if let Some(token) = &founded.token {
        text.line(format!("export RIPPLECAST_TOKEN={token}"));
    }
}
