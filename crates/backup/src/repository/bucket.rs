//! Objects under a prefix in an S3 bucket.
//!
//! A bucket's endpoint and keys are always given. Without keys, `object_store` would ask a cloud's
//! metadata address for some.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chrono::{DateTime, Utc};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer};
use object_store::client::{
    HttpClient, HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector,
};
use object_store::path::Path;
use object_store::{ClientOptions, Error, ObjectStoreExt, RetryConfig};
use rayon::prelude::*;
use reqwest::{StatusCode, Url};
use ripplecast_api::ApiError;
use ripplecast_schedule::Backoff;
use serde::Deserialize;
use tokio::runtime::Runtime;

use super::{Fault, Flaw, Listing, Place, Stored, cause, unknown_url};
use crate::format::Key;

const CURE: &str =
    "check that the bucket exists, and AWS_ENDPOINT_URL and the keys, and run the command again";
/// A wrong address is reported after this long, and not after all of the patience.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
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

    fn region(&self) -> &str {
        self.region.as_deref().unwrap_or("us-east-1")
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
        let mut builder = AmazonS3Builder::new()
            .with_client_options(options())
            // Not every server has it, and it is not sent again after a broken connection.
            .with_disable_bulk_delete(true)
            .with_region(self.region())
            .with_endpoint(endpoint)
            .with_bucket_name(bucket)
            .with_access_key_id(key)
            .with_secret_access_key(secret);
        if let Some(token) = &self.session_token {
            builder = builder.with_token(token);
        }
        Ok(builder)
    }
}

fn options() -> ClientOptions {
    ClientOptions::new().with_allow_http(true).with_timeout(TRANSFER_TIMEOUT)
}

pub(super) struct Bucket {
    patient: AmazonS3,
    /// It sends each call once.
    hasty: AmazonS3,
    /// For listings. Those of `object_store` fail on any key that it would not have written.
    http: HttpClient,
    url: Url,
    region: String,
    prefix: Path,
    has_unanswered_removal: AtomicBool,
    runtime: Runtime,
}

/// The name of the root element tells a listing from a proxy's page.
#[derive(Deserialize)]
enum Reply {
    ListBucketResult(Listed),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    #[serde(default)]
    contents: Vec<Entry>,
    #[serde(default)]
    is_truncated: bool,
    next_continuation_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    size: u64,
    last_modified: DateTime<Utc>,
}

/// Repeats a call for as long as it gives the outer error.
fn persist<T>(
    patience: Duration,
    call: impl Fn() -> Result<Result<T, Fault>, Fault>,
) -> Result<T, Fault> {
    let (mut backoff, mut failed) = (Backoff::from_millis(100, 2000), None);
    loop {
        match call() {
            Err(_) if failed.get_or_insert_with(Instant::now).elapsed() < patience => {
                std::thread::sleep(backoff.next_pause());
            }
            outcome => return outcome?,
        }
    }
}

impl Bucket {
    pub fn open(url: &str, place: &str, s3: &S3) -> Result<Self, ApiError> {
        let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if name.is_empty() || !name.bytes().all(is_plain) {
            return Err(unknown_url(url));
        }
        let prefix = Path::parse(prefix).map_err(|_| unknown_url(url))?;
        let builder = s3.builder(name)?;
        #[allow(deprecated, reason = "ring builds with nothing but a C compiler")]
        let provider = rustls::crypto::ring::default_provider();
        // An earlier call may have installed it.
        provider.install_default().ok();
        let store = |max_retries| {
            let retry =
                RetryConfig { max_retries, retry_timeout: PATIENCE, ..RetryConfig::default() };
            builder.clone().with_retry(retry).build()
        };
        let endpoint = s3.endpoint.as_deref().expect("the builder has checked it");
        let reach = || -> Result<Self, Fault> {
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            let bucket = Self {
                patient: store(usize::MAX)?,
                hasty: store(0)?,
                http: ReqwestConnector::default().connect(&options())?,
                url: format!("{}/{name}", endpoint.trim_end_matches('/')).parse()?,
                region: s3.region().to_owned(),
                prefix,
                has_unanswered_removal: false.into(),
                runtime: runtime.worker_threads(2).enable_all().build()?,
            };
            persist(FIRST_PATIENCE, || bucket.list_part(crate::format::BACKUPS, None))?;
            Ok(bucket)
        };
        reach().map_err(|error| {
            ApiError::invalid(format!("{url} cannot be reached: {}", cause(&error))).cure(CURE)
        })
    }

    fn path(&self, name: impl ToString) -> Path {
        self.prefix.parts().chain(Path::from(name.to_string()).parts()).collect()
    }

    /// The outer error may pass.
    fn list_part(&self, folder: &str, token: Option<&str>) -> Result<Result<Listed, Fault>, Fault> {
        let mut url = self.url.clone();
        url.query_pairs_mut()
            .extend_pairs(token.map(|token| ("continuation-token", token)))
            .append_pair("list-type", "2")
            .append_pair("prefix", &format!("{}/", self.path(folder)));
        url.set_query(url.query().map(|query| query.replace('+', "%20")).as_deref());
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = url.as_str().parse()?;
        self.runtime.block_on(async {
            let keys = self.patient.credentials().get_credential().await?;
            AwsAuthorizer::new(&keys, "s3", &self.region).try_authorize(&mut request, None)?;
            let reply = self.http.execute(request).await?;
            let (status, body) = (reply.status(), reply.into_body().bytes().await?);
            let text = String::from_utf8_lossy(&body);
            if status.is_success() {
                let Reply::ListBucketResult(listed) = quick_xml::de::from_str(&text)?;
                return Ok(Ok(listed));
            }
            let refusal = format!("the server answers {status}: {text:.500}").into();
            let is_busy = [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS];
            match status.is_server_error() || is_busy.contains(&status) {
                true => Err(refusal),
                false => Ok(Err(refusal)),
            }
        })
    }

    fn delete(&self, store: &AmazonS3, key: Key) -> Result<(), Fault> {
        match self.runtime.block_on(store.delete(&self.path(key))) {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

impl Place for Bucket {
    fn list(&self, folder: &str) -> Result<Listing, Fault> {
        let (mut listing, mut token) = (Listing::new(), None::<String>);
        let prefix_bytes = self.path(folder).as_ref().len() - folder.len();
        loop {
            let part = persist(PATIENCE, || self.list_part(folder, token.as_deref()))?;
            listing.extend(part.contents.into_iter().filter_map(|entry| {
                let stored = Stored { bytes: entry.size, modified: entry.last_modified };
                Some((Key::parse(entry.key.get(prefix_bytes..)?)?, stored))
            }));
            token = part.next_continuation_token.filter(|token| !token.is_empty());
            match (&token, part.is_truncated) {
                (None, true) => return Err("the server gives only a part of the list".into()),
                (None, false) => return Ok(listing),
                (Some(_), _) => {}
            }
        }
    }

    fn get(&self, key: Key) -> Result<Result<Bytes, Flaw>, Fault> {
        let get = async || match self.patient.get(&self.path(key)).await {
            Ok(reply) => Ok(Ok(Ok(reply.bytes().await?))),
            Err(Error::NotFound { .. }) => Ok(Ok(Err(Flaw::Missing))),
            Err(error) => Ok(Err(error.into())),
        };
        persist(PATIENCE, || self.runtime.block_on(get()))
    }

    fn put(&self, key: Key, bytes: Bytes) -> Result<(), Fault> {
        self.runtime.block_on(self.patient.put(&self.path(key), bytes.into()))?;
        Ok(())
    }

    fn remove(&self, keys: &[Key]) -> Result<(), Fault> {
        keys.par_iter().try_for_each(|&key| {
            self.delete(&self.hasty, key).or_else(|_| {
                self.has_unanswered_removal.store(true, Relaxed);
                self.delete(&self.patient, key)
            })
        })
    }

    fn may_remove_late(&self) -> bool {
        self.has_unanswered_removal.load(Relaxed)
    }

    fn cure(&self) -> &'static str {
        CURE
    }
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
