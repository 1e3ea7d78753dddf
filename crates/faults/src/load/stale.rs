//! Clients that each keep to one server, and ask it about what has just changed elsewhere.
//!
//! They do not move on when it is paused or cut off, so they reach it while it is stale.

use ripplecast_api::{Client, RunId, TraceId};
use ripplecast_trace::{Chunk, RankId};

use super::user::Trace;
use super::{Team, User, tokens};
use crate::history::Call;

const KEPT_NEWS: usize = 6;

#[derive(Clone)]
pub(super) enum News {
    /// It has ended, or been deleted.
    Run(Trace, RunId),
    Sealed(TraceId),
    /// A user, and a client with a token of theirs that was made or revoked.
    Token(String, Client),
}

impl Team {
    pub(super) fn tell(&self, news: News) {
        let mut kept = self.news.lock();
        kept.push_front(news);
        kept.truncate(KEPT_NEWS);
    }
}

pub(super) fn keep_asking(mut user: User) {
    while user.goes_on(300) {
        let news = user.rng.choice(user.team.news.lock().iter()).cloned();
        match news {
            Some(News::Run(trace, run)) if user.rng.u8(..4) == 0 => user.ask_anything(&trace, run),
            Some(News::Run(_, run)) => user.look(run),
            Some(News::Sealed(trace)) => {
                // Other bytes, or a new key.
                let (rank, number) = (RankId(user.rng.u32(1..64)), 1000 * user.rng.u32(..2));
                let chunk = Chunk { rank, number, bytes: "late".into() };
                user.post_chunks(Call::Intrude { trace }, trace, &[chunk]);
            }
            Some(News::Token(name, token)) => tokens::read(&mut user.holding(&token), &name),
            None => {}
        }
    }
}
