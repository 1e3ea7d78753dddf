//! Who is asking, and what each role allows.

use ripplecast_common::{ApiError, ErrorKind, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Groups, TokenHash, Trace};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Admin,
    /// Reads their own and their groups' traces, adds traces and runs, and removes their own.
    User,
    /// Uploads the trace of this name, and follows it until it is ready.
    Upload {
        trace: String,
    },
}

/// The log holds only the user and the role. The token gives the rest where a command is applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub user: String,
    pub role: Role,
    #[serde(skip)]
    pub groups: Groups,
    #[serde(skip)]
    pub expires_at: Option<Timestamp>,
    /// The token that the caller gave, unless it is the first one, which cannot be revoked.
    #[serde(skip)]
    pub token: Option<TokenHash>,
    /// A version that the catalogue had reached when the call was made.
    #[serde(skip)]
    pub as_of: Option<u64>,
    /// The call named no version, so it may be older than `as_of`.
    #[serde(skip)]
    pub is_undated: bool,
}

impl Caller {
    pub fn new(user: &str, role: Role) -> Self {
        Self {
            user: user.to_owned(),
            role,
            groups: Groups::default(),
            expires_at: None,
            token: None,
            as_of: None,
            is_undated: false,
        }
    }

    pub fn admin() -> Self {
        Self::new("admin", Role::Admin)
    }

    /// The refusal of a request that names no caller.
    pub fn unknown(cause: &str) -> ApiError {
        ApiError::new(ErrorKind::Unauthenticated, cause)
            .cure("set RIPPLECAST_TOKEN to a token from `ripplecast access token`")
    }

    /// Whether the caller may list, query and run traces.
    pub fn may_read(&self) -> Result<(), ApiError> {
        let Role::Upload { trace } = &self.role else { return Ok(()) };
        Err(ApiError::forbidden(format!("this token only uploads the trace {trace:?}"))
            .cure("use a user's token"))
    }

    /// Whether the caller may create the trace of this name, or see how far it has come.
    pub fn may_follow(&self, name: &str) -> Result<(), ApiError> {
        match &self.role {
            Role::Upload { trace } if trace == name => Ok(()),
            _ => self.may_read(),
        }
    }

    /// Whether the caller may add chunks to a trace and seal it.
    pub fn may_upload(&self, trace: &Trace) -> Result<(), ApiError> {
        self.may_follow(&trace.name)?;
        self.owns(&trace.owner, &format!("the trace {:?}", trace.name))
    }

    /// Whether the caller may cancel or delete `what`.
    pub fn may_remove(&self, owner: &str, what: &str) -> Result<(), ApiError> {
        self.may_read()?;
        self.owns(owner, what)
    }

    pub fn may_administer(&self) -> Result<(), ApiError> {
        if self.role == Role::Admin {
            return Ok(());
        }
        Err(ApiError::forbidden("only an admin may do this").cure("use an admin's token"))
    }

    fn owns(&self, owner: &str, what: &str) -> Result<(), ApiError> {
        if self.role == Role::Admin || self.user == owner {
            return Ok(());
        }
        Err(ApiError::forbidden(format!("{what} belongs to {owner}")).cure("ask them or an admin"))
    }
}
