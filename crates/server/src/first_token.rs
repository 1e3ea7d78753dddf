//! The admin's first token, which follows from the secret, so that it works before the catalogue holds any.
//!
//! Each cluster salts it, so that its token works in no other. The unsalted one, from the setup, founds
//! clusters. It goes on working in one at most: the first that is founded from the very folder that the setup made.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use ripplecast_api::{ApiError, hash_token};
use ripplecast_control::Salter;

use crate::access::{Access, SECRET_FILE, random, read_secret};
use crate::config::{host_name, kernel};

/// Holds the folder's [mark](unused_mark) until a cluster takes the setup's token.
pub(crate) const UNUSED_FILE: &str = "unused";
/// This bit of a cluster's salt is set if the setup's token may be another cluster's.
const NO_SETUP_TOKEN: u64 = 1;

/// What no copy of a folder shares with it, not even in an image of the whole machine.
pub(crate) fn unused_mark(folder: &Path) -> io::Result<String> {
    let (secret, boot) =
        (folder.join(SECRET_FILE).metadata()?, kernel().map_or(0, |it| it.boot_id));
    // A change of mode moves the `ctime`, so that serves only where files have no time of birth.
    let born = secret.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(format!(
        "{} {boot:x} {} {} {}",
        host_name(),
        secret.dev(),
        secret.ino(),
        born.map_or(secret.ctime_nsec(), |it| it.subsec_nanos().into())
    ))
}

pub(crate) fn salt_of(token: &str) -> u64 {
    token.trim().split_once('-').and_then(|it| u64::from_str_radix(it.0, 16).ok()).unwrap_or(0)
}

/// That of the cluster with this salt, which is given in hexadecimal.
pub fn first_token(folder: &Path, salt: &str) -> Result<String, ApiError> {
    let salt = u64::from_str_radix(salt, 16).map_err(|_| {
        ApiError::invalid(format!("{salt:?} is no cluster's salt"))
            .cure("copy it from the server's refusal")
    })?;
    let secret = read_secret(folder).map_err(|error| {
        ApiError::invalid(format!("cannot use the access folder {}: {error}", folder.display()))
    })?;
    Ok(Access::with_secret(secret).admin_token(salt))
}

impl Access {
    /// With no salt, it is the setup's.
    pub fn admin_token(&self, salt: u64) -> String {
        let key = blake3::derive_key("ripplecast admin token", self.secret.as_bytes());
        match salt {
            0 => blake3::Hash::from(key).to_hex().to_string(),
            _ => format!("{salt:016x}-{}", blake3::keyed_hash(&key, &salt.to_le_bytes())),
        }
    }

    /// Whether it is the admin's first token of some cluster with this secret.
    pub fn is_an_admin_token(&self, token: &str) -> bool {
        !self.is_open() && hash_token(token) == hash_token(&self.admin_token(salt_of(token)))
    }

    /// The tokens that the cluster with this salt takes for its first admin's.
    pub fn admin_tokens(&self, salt: u64) -> impl Iterator<Item = String> {
        let of_setup = (salt & NO_SETUP_TOKEN == 0).then_some(0);
        [salt].into_iter().chain(of_setup).map(|salt| self.admin_token(salt))
    }

    pub fn salter(&self, has_predecessor: bool) -> Salter {
        let Some(folder) = self.folder.clone() else { return Salter::default() };
        Salter(Arc::new(move || {
            match !has_predecessor && take_setup_token(&folder).is_ok_and(|it| it) {
                true => random() & !NO_SETUP_TOKEN,
                false => random() | NO_SETUP_TOKEN,
            }
        }))
    }
}

/// True for one caller at most, since only one can remove the file.
fn take_setup_token(folder: &Path) -> io::Result<bool> {
    let file = folder.join(UNUSED_FILE);
    let is_original = std::fs::read_to_string(&file)?.trim() == unused_mark(folder)?;
    std::fs::remove_file(file)?;
    std::fs::File::open(folder)?.sync_all().map(|()| is_original)
}

#[test]
fn a_change_of_mode_does_not_make_a_folder_a_copy() {
    let folder = tempfile::tempdir().unwrap();
    crate::access::set_up(folder.path(), &[]).unwrap();
    let (secret, before) = (folder.path().join(SECRET_FILE), unused_mark(folder.path()).unwrap());
    // Times of files go by the kernel's ticks.
    std::thread::sleep(std::time::Duration::from_millis(20));
    std::fs::set_permissions(&secret, std::os::unix::fs::PermissionsExt::from_mode(0o400)).unwrap();
    let has_birth = secret.metadata().unwrap().created().is_ok();
    assert_eq!(unused_mark(folder.path()).unwrap() == before, has_birth);
}
