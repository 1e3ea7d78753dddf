//! What the job's environment says about where and how it is recorded.

use std::path::PathBuf;

use ripplecast_api::ClientConfig;
use ripplecast_trace::StepChoice;

use crate::variable;

/// Where the job makes a spool of its own, unless it was given one.
pub fn spool_root() -> Option<PathBuf> {
    let root = std::env::var_os(variable::SPOOL_ROOT);
    root.filter(|_| std::env::var_os(variable::SPOOL).is_none()).map(PathBuf::from)
}

/// What one rank may keep in such a spool.
pub fn share_of_limit(ranks: u32) -> Option<u64> {
    const LEAST_BYTES: u64 = 256 << 10;
    let limit: u64 = spool_root().and(std::env::var(variable::SPOOL_LIMIT).ok())?.parse().ok()?;
    Some((limit / u64::from(ranks)).max(LEAST_BYTES))
}

pub fn steps() -> Option<StepChoice> {
    let region = std::env::var(variable::STEP_REGION).ok().map(StepChoice::Region);
    let count = || Some(StepChoice::Count(std::env::var(variable::STEP_COUNT).ok()?.parse().ok()?));
    region.filter(|region| region.check().is_ok()).or_else(count)
}

/// Where to upload to.
pub struct Cluster {
    pub config: ClientConfig,
    /// The job's own token and addresses, if the prolog has another token, or they may be another cluster's.
    pub withheld: Option<ClientConfig>,
}

/// The prolog's if that records the job, and otherwise the job's own.
pub fn cluster() -> Option<Cluster> {
    let value = |name: &str| std::env::var(name).ok().filter(|value| !value.trim().is_empty());
    let own = || Some(Cluster { config: ClientConfig::from_env()?, withheld: None });
    spool_root().and_then(|_| prologs_cluster(value)).or_else(own)
}

fn prologs_cluster(value: impl Fn(&str) -> Option<String>) -> Option<Cluster> {
    let [url, token, ca_file] = variable::PROLOGS_CLUSTER.map(&value);
    let ([jobs_url, jobs_token, jobs_ca_file], url) = (variable::CLUSTER.map(&value), url?);
    let addresses = |urls: &str| {
        let address =
            |url: &str| url.trim().trim_end_matches('/').rsplit('/').next().map(String::from);
        Vec::from_iter(urls.split(',').map(address))
    };
    let is_another = |urls: &String| !addresses(urls).iter().any(|it| addresses(&url).contains(it));
    // The prolog inherits the job's token, which must not leave the cluster that the job names.
    let other_url = jobs_url.filter(is_another);
    let token = match other_url {
        Some(_) => token.filter(|token| Some(token) != jobs_token.as_ref()),
        None => token.or(jobs_token.clone()),
    };
    let config = |url, token, ca_files: [&Option<String>; 2]| {
        let ca_file = ca_files.into_iter().flatten().next().map(PathBuf::from);
        ClientConfig { ca_file, ..ClientConfig::new(url, token) }
    };
    let has_another = jobs_token.is_some() && token != jobs_token;
    let withheld = has_another.then(|| other_url.unwrap_or(url.clone()));
    Some(Cluster {
        config: config(url, token, [&ca_file, &jobs_ca_file]),
        withheld: withheld.map(|url| config(url, jobs_token, [&jobs_ca_file, &ca_file])),
    })
}

#[test]
fn a_token_for_the_jobs_own_cluster_does_not_go_to_the_prologs() {
    for (jobs_url, prologs_token, expected) in [
        (None, None, Some("hers")),
        (Some("other:1,centre:1"), Some("hers"), Some("hers")),
        (Some("own:1"), Some("hers"), None),
        (Some("own:1"), Some("from a file"), Some("from a file")),
    ] {
        let value = |name: &str| match name {
            "RIPPLECAST_PROLOG_URL" => Some("http://centre:1"),
            "RIPPLECAST_PROLOG_TOKEN" => prologs_token,
            "RIPPLECAST_URL" => jobs_url,
            "RIPPLECAST_TOKEN" => Some("hers"),
            _ => None,
        };
        let Cluster { config, withheld } =
            prologs_cluster(|name| value(name).map(String::from)).unwrap();
        assert_eq!(withheld.is_some(), expected != Some("hers"));
        assert_eq!((&*config.url, config.token.as_deref()), ("http://centre:1", expected));
    }
}
