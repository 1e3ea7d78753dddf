//! A client that makes an admin's token, and revokes it while it is making another on one server.

use std::cell::Cell;

use ripplecast_api::{Client, ClientConfig, Revoked, Token, TokenRequest};

use super::User;
use super::stale::News;
use crate::history::{Call, Reply};

pub(super) fn keep_revoking(mut user: User, config: &ClientConfig) {
    let urls: Vec<_> = config.url.split(',').collect();
    while user.goes_on(1500) {
        let name = User::new_name();
        let grant = Call::Grant { user: name.clone() };
        let Some(first) = make(&mut user, grant, &name, config) else { continue };
        user.team.tell(News::Token(name.clone(), first.clone()));
        user.goes_on(1500);
        let url = urls[user.rng.usize(..urls.len())];
        let mut holder = user.holding(&first).pinned(url);
        let (second, _) = user.race(
            |_| make(&mut holder, Call::UseToken { user: name.clone() }, &name, config),
            |user| {
                user.call(Call::Revoke { user: name.clone() }, |client| {
                    client.delete::<Revoked>(&format!("/v1/tokens/{name}")).map(|_| Reply::Done)
                });
                user.team.tell(News::Token(name.clone(), first.clone()));
            },
        );
        // It was made before the revocation, and went with it.
        second.iter().for_each(|token| read(&mut user.holding(token), &name));
    }
}

fn make(user: &mut User, call: Call, name: &str, config: &ClientConfig) -> Option<Client> {
    let (request, made) = (
        TokenRequest { user: Some(name.into()), admin: true, ..Default::default() },
        Cell::new(None),
    );
    user.call(call, |client| {
        made.set(Some(client.post::<Token>("/v1/tokens", &request)?.token));
        Ok(Reply::Done)
    });
    Client::new(&ClientConfig { token: Some(made.take()?), ..config.clone() }).ok()
}

pub(super) fn read(holder: &mut User, name: &str) {
    holder
        .call(Call::UseToken { user: name.into() }, |client| client.traces().map(|_| Reply::Done));
}
