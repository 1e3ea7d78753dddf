//! Keeps an upload from being written once its token has ended.
//!
//! A collector may be paused, and its writes delayed, for any time. So it checks the token again before
//! it keeps its claims, and each holder does just before it writes.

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

impl Store {
    /// Says, once, how to tell that a token still works.
    pub fn check_tokens_with(
        &self,
        check: impl Fn(TokenHash) -> BoxFuture<'static, Result<(), StoreError>> + Send + Sync + 'static,
    ) {
        self.0.token_check.get_or_init(|| Box::new(check));
    }

    pub(crate) async fn check_token(&self, token: Option<TokenHash>) -> Result<(), StoreError> {
        match self.0.token_check.get().zip(token) {
            Some((check, token)) => check(token).await,
            None => Ok(()),
        }
    }
}
