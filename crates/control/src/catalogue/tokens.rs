//! The tokens that clients give, and what each grants.

use std::sync::Arc;

use ripplecast_common::{ApiError, Timestamp};
use serde::{Deserialize, Serialize};

use super::apply::check_room;
use super::{Caller, Catalogue, Groups, Role, Rules};

const MAX_TOKENS: u64 = 20_000;

/// The catalogue holds only this of a token, so a copy of its disk grants nothing.
pub type TokenHash = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub user: String,
    pub role: Role,
    pub groups: Groups,
    pub expires_at: Option<Timestamp>,
}

/// A token of a release that had no groups and no expiry.
impl From<Caller> for Grant {
    fn from(Caller { user, role, .. }: Caller) -> Self {
        Self { user, role, groups: Groups::default(), expires_at: None }
    }
}

impl Grant {
    fn expired_by(&self, now: Timestamp) -> Option<Timestamp> {
        self.expires_at.filter(|&end| end <= now)
    }
}

impl Catalogue {
    /// When a token ended, if it has. The time may go back, once a wrong clock is one of only two.
    fn end_of(&self, hash: &TokenHash, now: Timestamp) -> Option<Timestamp> {
        let grant = &self.tokens[hash];
        if self.additions.expired_tokens.contains(hash) {
            grant.expires_at
        } else {
            grant.expired_by(now)
        }
    }

    /// Whether [`Command::ExpireTokens`](super::Command) would note any.
    pub fn tokens_are_due(&self, now: Timestamp) -> bool {
        let mut expired = self.tokens.iter().filter(|(_, grant)| grant.expired_by(now).is_some());
        self.agreed_rules() >= Rules::V6
            && expired.any(|(hash, _)| !self.additions.expired_tokens.contains(hash))
    }

    pub(super) fn expire_tokens(&mut self, now: Timestamp) {
        let expired =
            self.tokens.keys().copied().filter(|it| self.end_of(it, now).is_some()).collect();
        if let Some(additions) = self.additions_mut() {
            additions.expired_tokens = expired;
        }
    }

    /// Who holds a token.
    pub fn caller(&self, hash: TokenHash, now: Timestamp) -> Result<Caller, ApiError> {
        let grant =
            self.tokens.get(&hash).ok_or_else(|| Caller::unknown("the token is not known"))?;
        if let Some(end) = self.end_of(&hash, now) {
            return Err(Caller::unknown(&format!("the token expired at {end}")));
        }
        let caller = Caller::new(&grant.user, grant.role.clone());
        Ok(Caller {
            token: Some(hash),
            groups: grant.groups.clone(),
            expires_at: grant.expires_at,
            ..caller
        })
    }

    /// Refuses a caller whose token has been revoked, or has expired, since it was looked up.
    pub fn check_token(&self, by: &Caller, now: Timestamp) -> Result<(), ApiError> {
        by.token.map_or(Ok(()), |hash| self.caller(hash, now).map(drop))
    }

    /// The groups of a user's tokens that still work, but for upload tokens.
    ///
    /// Having no group means sharing with all others who have none, so it is never a guess.
    pub fn groups_of(&self, user: &str, now: Timestamp) -> Result<Groups, ApiError> {
        let working = self
            .tokens
            .iter()
            .filter(|(hash, it)| it.user == user && self.end_of(hash, now).is_none());
        // An upload token may have been given further groups, to share its one trace.
        let own = working.map(|it| it.1).filter(|it| !matches!(it.role, Role::Upload { .. }));
        let of_traces = self.traces.values().map(|trace| &trace.groups);
        let mut all = self.tokens.values().map(|grant| &grant.groups).chain(of_traces);
        if own.clone().next().is_none() && all.any(|groups| !groups.names().is_empty()) {
            let cause = format!("{user} has no token that works, so their groups are not known");
            return Err(
                ApiError::conflict(cause).cure("give --group, or make their own token first")
            );
        }
        Ok(own.flat_map(|grant| grant.groups.names().to_vec()).collect())
    }

    pub(super) fn issue_token(
        &mut self,
        by: &Caller,
        hash: TokenHash,
        grant: Grant,
        now: Timestamp,
    ) -> Result<(), ApiError> {
        by.may_grant(&grant)?;
        // Until their room is needed, expired tokens stay, so that their refusal can say why.
        if self.tokens.len() as u64 >= MAX_TOKENS {
            self.tokens.retain(|_, grant| grant.expired_by(now).is_none());
        }
        check_room("tokens", self.tokens.len() as u64, MAX_TOKENS, 1)
            .map_err(|error| error.cure("revoke some"))?;
        self.tokens.entry(hash).or_insert(Arc::new(grant));
        Ok(())
    }
}

impl Caller {
    /// Users make upload tokens for their own batch jobs, which grant nothing that their own do not.
    fn may_grant(&self, grant: &Grant) -> Result<(), ApiError> {
        let is_own_upload = matches!(grant.role, Role::Upload { .. }) && grant.user == self.user;
        if !is_own_upload || self.role == Role::Admin {
            return self.may_administer();
        }
        self.may_read()?;
        if !grant.groups.is_within(&self.groups) {
            return Err(ApiError::forbidden("an upload token can have only groups that yours has")
                .cure("leave out --group, or ask an admin"));
        }
        self.check_outlasts(grant)
    }

    /// Refuses a token that would still work when the caller's own has expired.
    pub fn check_outlasts(&self, grant: &Grant) -> Result<(), ApiError> {
        match self.expires_at.filter(|&own| grant.expired_by(own).is_none()) {
            Some(own) => {
                Err(ApiError::forbidden(format!("your own token expires earlier, at {own}"))
                    .cure("leave out --expires, or give a shorter time"))
            }
            None => Ok(()),
        }
    }
}

#[test]
fn a_user_with_no_working_token_has_unknown_groups_where_there_are_any() {
    let (mut catalogue, [before, end]) =
        (Catalogue::default(), [1, 2].map(Timestamp::from_unix_ms));
    assert_eq!(catalogue.groups_of("ana", before), Ok(Groups::default()));
    let (groups, expires_at) = (Groups::from_iter(["ocean".to_owned()]), Some(end));
    let grant =
        Grant { groups: groups.clone(), expires_at, ..Caller::new("ana", Role::User).into() };
    catalogue.issue_token(&Caller::admin(), [1; 32], grant, before).unwrap();
    assert_eq!(catalogue.groups_of("ana", before), Ok(groups));
    assert!(catalogue.groups_of("ana", end).is_err());
}

#[test]
fn the_groups_of_one_upload_token_are_not_its_users() {
    let (mut catalogue, now) = (Catalogue::default(), Timestamp::from_unix_ms(1));
    let groups = |name: &str| Groups::from_iter([name.to_owned()]);
    let upload = Role::Upload { trace: "shared".into() };
    for (hash, role, group) in [(1, Role::User, "ocean"), (2, upload, "partner")] {
        let grant = Grant { groups: groups(group), ..Caller::new("ana", role).into() };
        catalogue.issue_token(&Caller::admin(), [hash; 32], grant, now).unwrap();
    }
    assert_eq!(catalogue.groups_of("ana", now), Ok(groups("ocean")));
}
