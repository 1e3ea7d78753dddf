//! The place where backups are kept: a folder, or a prefix in an S3 bucket.
//!
//! A bucket's endpoint and keys are always given. Without keys, `object_store` would ask a cloud's
//! metadata address for some.

use std::collections::BTreeMap;
use std::error::Error as _;
use std::fmt;
use std::os::unix::fs::DirBuilderExt;
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, Error, ObjectStore, ObjectStoreExt, RetryConfig};
use ripplecast_api::ApiError;
use tokio::runtime::Runtime;

use crate::format::Name;

/// How long a bucket that has answered before may fail, as while its server restarts.
const PATIENCE: Duration = Duration::from_secs(60);
/// Lets a bundle through a slow link, beside the other transfers.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(300);

/// How to reach a bucket. All but the region and the session token are needed.
#[derive(Clone, Default)]
pub struct S3 {
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key: Option<String>,
    pub session_token: Option<String>,
}

impl S3 {
    /// From the variables that other S3 clients read.
    pub fn from_env() -> Self {
        let var = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        Self {
            endpoint: var("AWS_ENDPOINT_URL_S3").or_else(|| var("AWS_ENDPOINT_URL")),
            region: var("AWS_REGION").or_else(|| var("AWS_DEFAULT_REGION")),
            access_key_id: var("AWS_ACCESS_KEY_ID"),
            secret_access_key: var("AWS_SECRET_ACCESS_KEY"),
            session_token: var("AWS_SESSION_TOKEN"),
        }
    }

    fn builder(&self, bucket: &str) -> Result<AmazonS3Builder, ApiError> {
        let (Some(key), Some(secret)) = (&self.access_key_id, &self.secret_access_key) else {
            return Err(ApiError::invalid("a bucket needs its keys")
                .cure("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"));
        };
        let is_url = |text: &&String| {
            let url = reqwest::Url::parse(text);
            url.is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
        };
        let endpoint = self.endpoint.as_ref().filter(is_url).ok_or_else(|| {
            ApiError::invalid("a bucket needs the address of its server")
                .cure("set AWS_ENDPOINT_URL to it, with https:// or http:// in front")
        })?;
        let headers = [Some(key), self.region.as_ref(), self.session_token.as_ref()];
        if !headers.iter().flatten().all(|it| it.bytes().all(|byte| byte.is_ascii_graphic())) {
            return Err(ApiError::invalid(
                "the bucket's key, region or token has a stray character",
            )
            .cure("check the AWS_ variables for spaces and line breaks"));
        }
        let options = ClientOptions::new().with_allow_http(true).with_timeout(TRANSFER_TIMEOUT);
        let mut builder = AmazonS3Builder::new()
            .with_client_options(options)
            .with_endpoint(endpoint)
            .with_bucket_name(bucket)
            .with_access_key_id(key)
            .with_secret_access_key(secret);
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        if let Some(token) = &self.session_token {
            builder = builder.with_token(token);
        }
        Ok(builder)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Stored {
    pub bytes: u64,
    /// By the clock of whatever stores it.
    pub modified: DateTime<Utc>,
}

pub(crate) type Listing = BTreeMap<Name, Stored>;

/// Every call blocks, and any thread may make one.
pub struct Repository {
    url: String,
    store: Box<dyn ObjectStore>,
    cure: &'static str,
    runtime: Runtime,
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
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build().map_err(ApiError::internal)?;
        let (store, cure) = match url.split_once("://") {
            Some(("s3", place)) => (bucket(&runtime, url, place, s3)?, BUCKET_CURE),
            Some(("file", path)) => (folder(path, may_create)?, FOLDER_CURE),
            None => (folder(url, may_create)?, FOLDER_CURE),
            Some(_) => return Err(unknown_url(url)),
        };
        Ok(Self { url: url.to_owned(), store, cure, runtime })
    }

    fn failed(&self, doing: impl fmt::Display, error: &Error) -> ApiError {
        ApiError::internal(format!("{doing} at {self}: {}", cause(error))).cure(self.cure)
    }

    /// The objects in one of the format's folders.
    pub(crate) fn list(&self, folder: &str) -> Result<Listing, ApiError> {
        let objects = self.store.list(Some(&folder.into())).try_filter_map(async |object| {
            let stored = Stored { bytes: object.size, modified: object.last_modified };
            Ok(Name::parse(object.location.as_ref()).map(|name| (name, stored)))
        });
        let listing = self.runtime.block_on(objects.try_collect());
        listing.map_err(|error| self.failed(format!("cannot list {folder}"), &error))
    }

    /// None if there is no such object.
    pub(crate) fn get(&self, name: Name) -> Result<Option<Bytes>, ApiError> {
        let path = Path::from(name.to_string());
        match self.runtime.block_on(async { self.store.get(&path).await?.bytes().await }) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.failed(format!("cannot read {name}"), &error)),
        }
    }

    /// Returns once the object is durable. Until then, it is absent or as it was.
    pub(crate) fn put(&self, name: Name, bytes: Bytes) -> Result<(), ApiError> {
        let path = Path::from(name.to_string());
        let written = self.runtime.block_on(self.store.put(&path, bytes.into()));
        written.map(drop).map_err(|error| self.failed(format!("cannot write {name}"), &error))
    }

    pub(crate) fn remove(&self, name: Name) -> Result<(), ApiError> {
        match self.runtime.block_on(self.store.delete(&Path::from(name.to_string()))) {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.failed(format!("cannot remove {name}"), &error)),
        }
    }
}

const FOLDER_CURE: &str =
    "check the folder's permissions and free space, and run the command again";
const BUCKET_CURE: &str =
    "check that the bucket exists, and AWS_ENDPOINT_URL and the keys, and run the command again";

/// With the innermost reason, which the error's own text may leave out.
fn cause(error: &Error) -> String {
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

fn folder(path: &str, may_create: bool) -> Result<Box<dyn ObjectStore>, ApiError> {
    // `s3:/bucket` or `host:path` is not meant to make a folder of that name here.
    if path.is_empty() || path.split('/').next().is_some_and(|first| first.contains(':')) {
        return Err(unknown_url(path));
    }
    let unusable = |error: std::io::Error| {
        ApiError::invalid(format!("the folder {path} cannot be used: {error}"))
            .cure("check its path, and that its disk is mounted")
    };
    if may_create {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(unusable)?;
    }
    std::fs::read_dir(path).map_err(unusable)?;
    let store = LocalFileSystem::new_with_prefix(path).map_err(|error| unusable(error.into()))?;
    Ok(Box::new(store.with_fsync(true)))
}

fn bucket(
    runtime: &Runtime,
    url: &str,
    place: &str,
    s3: &S3,
) -> Result<Box<dyn ObjectStore>, ApiError> {
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    if bucket.is_empty() || !bucket.bytes().all(is_plain) {
        return Err(unknown_url(url));
    }
    let prefix = Path::parse(prefix).map_err(|_| unknown_url(url))?;
    let builder = s3.builder(bucket)?;
    #[allow(deprecated, reason = "ring builds with nothing but a C compiler")]
    let provider = rustls::crypto::ring::default_provider();
    // An earlier call may have installed it.
    provider.install_default().ok();
    let unreachable = |error: Error| {
        ApiError::invalid(format!("{url} cannot be reached: {}", cause(&error))).cure(BUCKET_CURE)
    };
    let store = |max_retries| {
        let retry = RetryConfig { max_retries, retry_timeout: PATIENCE, ..RetryConfig::default() };
        let bucket = builder.clone().with_retry(retry).build().map_err(unreachable)?;
        Ok::<_, ApiError>(PrefixStore::new(bucket, prefix.clone()))
    };
    // A wrong address is reported at once, and not after all of the patience.
    runtime.block_on(store(3)?.list_with_delimiter(None)).map_err(unreachable)?;
    Ok(Box::new(store(usize::MAX)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It builds no client, so it calls nothing even if it fails.
    #[test]
    fn no_client_is_set_up_without_an_endpoint_and_both_keys() {
        let some = |text: &str| Some(text.to_owned());
        let whole = S3 {
            endpoint: some("http://127.0.0.1:0"),
            access_key_id: some("a"),
            secret_access_key: some("b"),
            ..S3::default()
        };
        assert!(whole.builder("bucket").is_ok());
        for partial in [
            S3 { endpoint: None, ..whole.clone() },
            S3 { endpoint: some("127.0.0.1:0"), ..whole.clone() },
            S3 { access_key_id: None, ..whole.clone() },
            S3 { access_key_id: some("a\n"), ..whole.clone() },
            S3 { secret_access_key: None, ..whole.clone() },
        ] {
            assert!(partial.builder("bucket").is_err());
        }
    }
}
