//! Calls whose work may take any time. They end when their server fails, and never by the clock.

use std::time::Duration;

use ripplecast_net::{NetError, Request};
use ripplecast_schedule::{Health, Limits};
use ripplecast_trace::ServerId;

use crate::Server;

/// The timeout of a call that something else will end.
pub(crate) const NO_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// Most calls end sooner, and so need no ping.
pub(crate) const PING_AFTER: Duration = Duration::from_millis(150);

/// What pings must show for a call to be given up.
#[derive(Clone, Copy)]
pub(crate) enum Until {
    Silent(Limits),
    /// The same, with no ping in the first 200 ms. It suits short calls to many servers.
    LaterSilent(Limits),
    /// The same, with no ping for so long.
    SilentAfter(Duration, Limits),
    /// Or slow, if the limits do not tolerate that.
    SlowOrSilent(Limits),
}

impl Server {
    /// Waits for a reply for as long as the server is up, and answers pings well enough.
    pub(crate) async fn call<R: Request>(
        &self,
        to: ServerId,
        request: &R,
        until: Until,
    ) -> Result<R::Reply, NetError> {
        let is_beyond = |health: &Health, _| {
            let is_beyond = match until {
                Until::Silent(limits)
                | Until::LaterSilent(limits)
                | Until::SilentAfter(_, limits) => health.is_silent(to, limits),
                Until::SlowOrSilent(limits) => health.exceeds(to, limits),
            };
            is_beyond.then_some(())
        };
        let silence = async {
            match until {
                Until::LaterSilent(_) => tokio::time::sleep(PING_AFTER).await,
                Until::SilentAfter(quiet, _) => tokio::time::sleep(quiet).await,
                Until::Silent(_) | Until::SlowOrSilent(_) => {}
            }
            self.net.watch(&[to], is_beyond).await;
        };
        tokio::select! {
            biased;
            reply = self.net.call(to, request, NO_TIMEOUT) => reply,
            _ = self.control.lost(&[to]), if to != self.id => Err(NetError::Down(to)),
            () = silence, if to != self.id => Err(NetError::Silent(to)),
        }
    }
}
