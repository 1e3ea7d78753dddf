//! The place where backups are kept: a folder, or a prefix in an S3 bucket.

mod bucket;
mod folder;

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use ripplecast_api::ApiError;

use self::bucket::Bucket;
pub use self::bucket::S3;
use self::folder::Folder;
use crate::format::Key;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Stored {
    pub bytes: u64,
    /// By the clock of whatever stores it.
    pub modified: DateTime<Utc>,
}

pub(crate) type Listing = BTreeMap<Key, Stored>;

/// What is wrong with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    Missing,
    Damaged,
    /// Its disk fails each time, as on a bad sector. What it holds is unknown.
    Unreadable,
}

/// The outer error says that the object could not be asked for.
pub(crate) type Read<T> = Result<Result<T, Flaw>, ApiError>;

type Fault = Box<dyn std::error::Error + Send + Sync>;

/// No call that fails is taken for the absence of anything.
trait Place: Send + Sync {
    /// Leaves out only what no backup wrote.
    fn list(&self, folder: &str) -> Result<Listing, Fault>;
    fn get(&self, key: Key) -> Result<Result<Bytes, Flaw>, Fault>;
    fn put(&self, key: Key, bytes: Bytes) -> Result<(), Fault>;
    fn remove(&self, keys: &[Key]) -> Result<(), Fault>;
    fn may_remove_late(&self) -> bool;
    fn cure(&self) -> &'static str;
}

/// Every call blocks, and any thread may make one.
pub struct Repository {
    url: String,
    place: Box<dyn Place>,
}

impl fmt::Display for Repository {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

impl Repository {
    /// `url` is a folder's path, `file://PATH` or `s3://BUCKET/PREFIX`. With `may_create`, a folder
    /// that is missing is made, for its user alone.
    pub fn open(url: &str, s3: &S3, may_create: bool) -> Result<Self, ApiError> {
        let place: Box<dyn Place> = match url.split_once("://") {
            Some(("s3", place)) => Box::new(Bucket::open(url, place, s3)?),
            Some(("file", path)) => Box::new(Folder::open(path, may_create)?),
            None => Box::new(Folder::open(url, may_create)?),
            Some(_) => return Err(unknown_url(url)),
        };
        Ok(Self { url: url.to_owned(), place })
    }

    fn failed(&self, doing: impl fmt::Display, error: &Fault) -> ApiError {
        ApiError::internal(format!("{doing} at {self}: {}", cause(error))).cure(self.place.cure())
    }

    /// The objects in one of the format's folders.
    pub(crate) fn list(&self, folder: &str) -> Result<Listing, ApiError> {
        self.place
            .list(folder)
            .map_err(|error| self.failed(format!("cannot list {folder}"), &error))
    }

    pub(crate) fn get(&self, key: impl Into<Key>) -> Read<Bytes> {
        let key = key.into();
        self.place.get(key).map_err(|error| self.failed(format!("cannot read {key}"), &error))
    }

    /// Returns once the object is durable. Until then, it is absent or as it was.
    pub(crate) fn put(&self, key: impl Into<Key>, bytes: Bytes) -> Result<(), ApiError> {
        let key = key.into();
        self.place
            .put(key, bytes)
            .map_err(|error| self.failed(format!("cannot write {key}"), &error))
    }

    pub(crate) fn remove(&self, key: impl Into<Key>) -> Result<(), ApiError> {
        self.remove_all(&[key.into()])
    }

    /// Returns once they are durably gone.
    pub(crate) fn remove_all(&self, keys: &[Key]) -> Result<(), ApiError> {
        self.place.remove(keys).map_err(|error| match keys {
            [key] => self.failed(format!("cannot remove {key}"), &error),
            _ => self.failed(format!("cannot remove all of {} objects", keys.len()), &error),
        })
    }

    /// Whether a removal that has returned may still be carried out once more.
    pub(crate) fn may_remove_late(&self) -> bool {
        self.place.may_remove_late()
    }
}

/// With the innermost reason, which the error's own text may leave out.
fn cause(error: &Fault) -> String {
    let text = error.to_string();
    let root = std::iter::successors(error.source(), |error| (*error).source()).last();
    match root.map(ToString::to_string).filter(|root| !text.contains(root)) {
        Some(root) => format!("{text}: {root}"),
        None => text,
    }
}

fn unknown_url(url: &str) -> ApiError {
    ApiError::invalid(format!("{url:?} is neither a folder nor a bucket"))
        .cure("give a folder's path, or s3://BUCKET/PREFIX with the server in AWS_ENDPOINT_URL")
}
