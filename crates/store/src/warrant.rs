//! Keeps an upload from being written once its token has ended.
//!
//! A collector may be paused, and its writes delayed, for any time. So it checks the token again before
//! it keeps its claims. A disk may take any time too, so each holder checks when a write arrives, when
//! its turn at the disk comes, and before what it has synced counts as stored.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::{Store, StoreError};

/// Stands for a token.
pub(crate) type TokenHash = [u8; 32];

pub(crate) type Check =
    dyn Fn(TokenHash) -> BoxFuture<'static, Result<(), StoreError>> + Send + Sync;

/// The token by which an upload is made.
#[derive(Clone, Copy, Debug)]
pub struct Warrant {
    pub token: TokenHash,
    /// False while some member's release cannot check it.
    pub goes_to_holders: bool,
}

/// Goes with a write that needs a token.
pub(crate) struct TokenCheck(Arc<Check>, TokenHash);

impl TokenCheck {
    pub fn token(&self) -> TokenHash {
        self.1
    }

    /// It blocks if the leader has to be asked.
    pub fn run(&self) -> Result<(), StoreError> {
        let mut check = (self.0)(self.1);
        (&mut check).now_or_never().unwrap_or_else(|| {
            // As a task it ends with the runtime, which waits for this thread.
            futures::executor::block_on(tokio::spawn(check))
                .map_err(|_| StoreError::Unavailable("the server is stopping".into()))?
        })
    }
}

impl Store {
    /// Says, once, how to tell that a token still works.
    pub fn check_tokens_with(
        &self,
        check: impl Fn(TokenHash) -> BoxFuture<'static, Result<(), StoreError>> + Send + Sync + 'static,
    ) {
        self.0.token_check.get_or_init(|| Arc::new(check));
    }

    pub(crate) fn token_check(&self, token: Option<TokenHash>) -> Option<TokenCheck> {
        Some(TokenCheck(self.0.token_check.get()?.clone(), token?))
    }

    pub(crate) async fn check_token(&self, token: Option<TokenHash>) -> Result<(), StoreError> {
        match self.0.token_check.get().zip(token) {
            Some((check, token)) => check(token).await,
            None => Ok(()),
        }
    }
}
