//! Tells the store whether an upload's token still works.
//!
//! Asking the leader before each write would slow uploads and load the voters. So its word lasts for a
//! moment, and a revocation returns only after that.

use std::time::Duration;

use futures::FutureExt;
use ripplecast_api::ApiError;
use ripplecast_control::{Caller, Control, TokenHash};
use ripplecast_store::{StoreError, Warrant};

use crate::Server;

const WORD_LASTS: Duration = Duration::from_millis(250);
/// The rest is for the writes that have just been allowed.
pub(crate) const REVOCATION_WAIT: Duration = WORD_LASTS.saturating_mul(2);
/// The first protocol in which holders check.
const HOLDERS_PROTOCOL: u8 = 6;

pub(super) fn register(server: &Server) {
    let control = server.control.clone();
    server.store.check_tokens_with(move |token| {
        let refusal = |error: ApiError| StoreError::Unavailable(error.cause);
        check(control.clone(), token).map(move |outcome| outcome.map_err(refusal)).boxed()
    });
}

pub(super) async fn check(control: Control, token: TokenHash) -> Result<(), ApiError> {
    let works = || control.catalogue().caller(token, control.time().earliest).map(drop);
    // One that is not known may have been made a moment ago.
    if !control.lags_less_than(WORD_LASTS) || works().is_err() {
        control.read().await?;
        // That word is old too if this server stood still while it came.
        if !control.lags_less_than(WORD_LASTS) {
            control.read().await?;
        }
    }
    works()
}

pub(super) fn of(server: &Server, by: &Caller) -> Option<Warrant> {
    let goes_to_holders = server.control.catalogue().protocol >= HOLDERS_PROTOCOL;
    by.token.map(|token| Warrant { token, goes_to_holders })
}
