//! A cluster's secret and certificates, and the one call that makes them.
//!
//! A server listens beyond loopback only with all of them.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use ripplecast_api::ApiError;
use ripplecast_control::ClusterId;
use ripplecast_net::tcp::{PEER_NAME, Tls};

use crate::Config;
pub use crate::first_token::first_token;
use crate::first_token::{UNUSED_FILE, salt_of, unused_mark};

/// Every browser takes it, and P-384 would cost each connection several milliseconds more.
static KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
/// What clients need as `RIPPLECAST_CA`. It is not secret.
pub const AUTHORITY_FILE: &str = "ca.pem";
pub const ADMIN_TOKEN_FILE: &str = "admin.token";
const AUTHORITY_KEY_FILE: &str = "ca.key";
/// Without it, servers on loopback use no TLS.
pub const CERTIFICATE_FILE: &str = "server.pem";
const KEY_FILE: &str = "server.key";
/// The hosts of this setup and of earlier ones, latest first.
const HOSTS_FILE: &str = "hosts";
/// A handshake has room for no more. Earlier hosts are kept as far as they fit.
const MAX_HOSTS_BYTES: usize = 60 << 10;
pub const SECRET_FILE: &str = "cluster.secret";
/// Held while the other files are written, and while a server reads them.
const LOCK_FILE: &str = "setup.lock";
const MIN_SECRET_BYTES: usize = 32;

#[derive(Clone)]
pub(crate) struct Access {
    /// Empty on an open server.
    pub secret: String,
    pub tls: Option<Tls>,
    /// Where tokens are noted.
    pub folder: Option<PathBuf>,
}

pub(crate) fn random() -> u64 {
    getrandom::u64().expect("the system gives random numbers")
}

pub(crate) fn random_text() -> String {
    (0..4).map(|_| format!("{:016x}", random())).collect()
}

impl Access {
    pub fn for_server(config: &Config, loopback: bool) -> Result<Self, ApiError> {
        let Some(folder) = &config.access else {
            if !loopback {
                return Err(ApiError::invalid(format!(
                    "{} is not loopback, so it needs TLS and a secret",
                    config.listen
                ))
                .cure(
                    "make them with `ripplecast access setup`, and pass their folder as --access",
                ));
            }
            if !cfg!(target_os = "linux") && !config.is_private {
                return Err(ApiError::invalid("this system cannot tell which user is calling")
                    .cure("give --access a folder from `ripplecast access setup`"));
            }
            // Other users of the machine can reach an embedded server's port too.
            let secret = if config.is_private { random_text() } else { String::new() };
            return Ok(Self { secret, tls: None, folder: None });
        };
        let noted_in = (!config.is_private).then(|| folder.clone());
        let load = || {
            // A copy of the folder may lack it, and is then one that no setup writes to.
            let lock = File::open(folder.join(LOCK_FILE));
            lock.iter().for_each(|lock| drop(lock.lock_shared()));
            let secret = read_secret(folder)?;
            // A folder made for no hosts has a secret alone, which is enough on loopback.
            if loopback && !folder.join(CERTIFICATE_FILE).try_exists()? {
                return Ok(Self { secret, tls: None, folder: noted_in });
            }
            let [authority, certificate, key] =
                [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| read(folder, name));
            let tls = Tls::new(authority?.as_bytes(), certificate?.as_bytes(), key?.as_bytes())?;
            io::Result::Ok(Self { secret, tls: Some(tls), folder: noted_in })
        };
        load().map_err(|error| {
            ApiError::invalid(format!("cannot use the access folder {}: {error}", folder.display()))
                .cure("make it with `ripplecast access setup`")
        })
    }

    pub fn with_secret(secret: String) -> Self {
        Self { secret, tls: None, folder: None }
    }

    pub fn is_open(&self) -> bool {
        self.secret.is_empty()
    }

    pub fn note_token(&self, cluster: ClusterId, salt: u64) -> io::Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        note_token(folder, &cluster.to_string(), &self.admin_token(salt))
    }
}

/// Writes a cluster's token to a file of its own, and if that is news to [`ADMIN_TOKEN_FILE`] too.
pub fn note_token(folder: &Path, cluster: &str, token: &str) -> io::Result<()> {
    if !cluster.bytes().all(|digit| digit.is_ascii_hexdigit()) {
        return Err(io::Error::other(format!("{cluster:?} is no cluster's id")));
    }
    let name = format!("admin.{cluster}.token");
    if read_if_present(folder, &name)?.is_some_and(|noted| noted.trim() == token) {
        return Ok(());
    }
    write(folder, ADMIN_TOKEN_FILE, token)?;
    write(folder, &name, token)
}

fn read(folder: &Path, name: &str) -> io::Result<String> {
    let text = std::fs::read_to_string(folder.join(name));
    text.map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}")))
}

/// A link to a file that is out of reach is not absent, and nor is a file that cannot be looked at.
fn is_absent(folder: &Path, name: &str) -> io::Result<bool> {
    match folder.join(name).symlink_metadata() {
        Ok(_) => Ok(false),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        Err(error) => Err(io::Error::new(error.kind(), format!("{name}: {error}"))),
    }
}

fn read_if_present(folder: &Path, name: &str) -> io::Result<Option<String>> {
    (!is_absent(folder, name)?).then(|| read(folder, name)).transpose()
}

pub fn read_secret(folder: &Path) -> io::Result<String> {
    let secret = read(folder, SECRET_FILE)?.trim().to_owned();
    if secret.len() < MIN_SECRET_BYTES {
        return Err(io::Error::other(format!(
            "{SECRET_FILE} has under {MIN_SECRET_BYTES} characters"
        )));
    }
    Ok(secret)
}

/// Writes a file in one step, for its owner alone unless it is the authority's certificate.
fn write(folder: &Path, name: &str, text: &str) -> io::Result<()> {
    // A full disk must not stop a setup that changes nothing.
    if std::fs::read_to_string(folder.join(name)).is_ok_and(|old| old.trim_end() == text.trim_end())
    {
        return Ok(());
    }
    let draft = folder.join(format!("{name}.{:x}", random()));
    let mode = if name == AUTHORITY_FILE { 0o644 } else { 0o600 };
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    writeln!(file, "{}", text.trim_end())?;
    file.sync_all()?;
    std::fs::rename(draft, folder.join(name))
}

/// Fills `folder` with what every server needs, and returns the admin's token.
///
/// `hosts` are the names or addresses by which clients reach servers. Called again, it keeps the
/// secret and the authority, and renews the servers' certificate unless `hosts` is empty.
/// That still names the earlier hosts, whose servers may be about to start.
pub fn set_up(folder: &Path, hosts: &[String]) -> Result<String, ApiError> {
    let is_name = |host: &str| {
        let name = host.strip_prefix("*.").unwrap_or(host);
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
        name.split('.').all(|label| !label.is_empty() && label.chars().all(is_plain))
    };
    if let Some(host) = hosts.iter().find(|host| !is_name(host) && host.parse::<IpAddr>().is_err())
    {
        return Err(ApiError::invalid(format!("{host:?} is no host name or IP address"))
            .cure("give each host in full and without a port"));
    }
    // TLS clients match a wildcard only in front of two labels or more.
    let is_too_wide =
        |host: &&String| host.strip_prefix("*.").is_some_and(|domain| !domain.contains('.'));
    if let Some(host) = hosts.iter().find(is_too_wide) {
        return Err(ApiError::invalid(format!(
            "{host:?} would match no host, since a wildcard needs a domain with a dot"
        ))
        .cure("list the hosts one by one"));
    }
    let size_bytes = listed_bytes(hosts);
    if size_bytes > MAX_HOSTS_BYTES {
        let cause = format!("the hosts take {size_bytes} bytes; the limit is {MAX_HOSTS_BYTES}");
        return Err(ApiError::invalid(cause).cure("cover them with a wildcard, such as *.lab.org"));
    }
    let make = || -> Result<String, Box<dyn std::error::Error>> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut options = File::options();
        let lock = options.append(true).create(true).mode(0o600).open(folder.join(LOCK_FILE))?;
        lock.lock()?;
        let earlier = read_if_present(folder, ADMIN_TOKEN_FILE)?;
        if is_absent(folder, SECRET_FILE)? {
            write(folder, SECRET_FILE, &random_text())?;
            if earlier.is_none() {
                write(folder, UNUSED_FILE, &unused_mark(folder)?)?;
            }
        }
        // A cluster keeps its salt when the secret changes.
        let salt = earlier.as_deref().map_or(0, salt_of);
        let token = Access::with_secret(read_secret(folder)?).admin_token(salt);
        write(folder, ADMIN_TOKEN_FILE, &token)?;
        if !hosts.is_empty() {
            certify(folder, &add_hosts(folder, hosts)?)?;
        }
        File::open(folder)?.sync_all()?;
        Ok(token)
    };
    make()
        .map_err(|error| ApiError::invalid(format!("cannot set up {}: {error}", folder.display())))
}

/// About what they take in a certificate.
fn listed_bytes(hosts: &[String]) -> usize {
    hosts.iter().map(|host| host.len() + 2).sum()
}

/// Notes these hosts, and gives them with the earlier ones.
fn add_hosts(folder: &Path, hosts: &[String]) -> io::Result<Vec<String>> {
    let earlier = read_if_present(folder, HOSTS_FILE)?.unwrap_or_default();
    let earlier = earlier.split_whitespace().filter(|old| hosts.iter().all(|new| new != old));
    let mut all = hosts.to_vec();
    let mut size_bytes = listed_bytes(hosts);
    let fits = |host: &&str| {
        size_bytes += host.len() + 2;
        size_bytes <= MAX_HOSTS_BYTES
    };
    all.extend(earlier.take_while(fits).map(String::from));
    write(folder, HOSTS_FILE, &all.join("\n")).map(|()| all)
}

fn certify(folder: &Path, hosts: &[String]) -> Result<(), Box<dyn std::error::Error>> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Ripplecast cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    if is_absent(folder, AUTHORITY_FILE)? {
        // Clients may hold the certificate of a key that is still here.
        if is_absent(folder, AUTHORITY_KEY_FILE)? {
            write(
                folder,
                AUTHORITY_KEY_FILE,
                &KeyPair::generate_for(KEY_ALGORITHM)?.serialize_pem(),
            )?;
        }
        let key = KeyPair::from_pem(&read(folder, AUTHORITY_KEY_FILE)?)?;
        write(folder, AUTHORITY_FILE, &authority.self_signed(&key)?.pem())?;
    }
    let issuer = Issuer::new(authority, KeyPair::from_pem(&read(folder, AUTHORITY_KEY_FILE)?)?);
    let always = [PEER_NAME, "localhost", "127.0.0.1"].map(String::from);
    let mut server = CertificateParams::new([hosts, &always].concat())?;
    server.distinguished_name.push(DnType::CommonName, "Ripplecast server");
    server.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate_for(KEY_ALGORITHM)?;
    let certificate = server.signed_by(&key, &issuer)?;
    write(folder, KEY_FILE, &key.serialize_pem())?;
    Ok(write(folder, CERTIFICATE_FILE, &certificate.pem())?)
}
