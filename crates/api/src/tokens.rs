//! Making and revoking clients' tokens.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Timestamp;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// Who will own what the token makes. Left out, the caller.
    pub user: Option<String>,
    /// Allows everything.
    #[serde(default)]
    pub admin: bool,
    /// Allows only uploading the trace of this name.
    pub upload: Option<String>,
    /// Its holder reads these groups' traces, and they read those that it makes. All tokens with no
    /// group share one. An upload token has by default the groups of its user.
    #[serde(default)]
    pub groups: Vec<String>,
    /// How long it works, such as `90d` or `12h`. A user's upload token ends with theirs at the latest.
    pub expires: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Shown only once. The cluster keeps its hash.
    pub token: String,
    pub user: String,
    pub groups: Vec<String>,
    pub expires_at: Option<Timestamp>,
}

/// The user whose tokens no longer work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Revoked {
    pub user: String,
    pub tokens: u64,
}

/// What the cluster keeps of a token.
pub fn hash_token(token: &str) -> [u8; 32] {
    blake3::derive_key("ripplecast token", token.trim().as_bytes())
}

/// A server's word on which user of its machine it runs as. Only one that knows a token's hash can
/// give it for that token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OwnerProof {
    pub uid: u32,
    pub proof: String,
}

impl OwnerProof {
    pub fn new(token_hash: &[u8; 32], uid: u32) -> Self {
        Self { uid, proof: sign(token_hash, &format!("owner {uid}")) }
    }

    /// Names a token without giving it or its hash away.
    pub fn subject(token_hash: &[u8; 32]) -> String {
        sign(token_hash, "subject")
    }
}

fn sign(token_hash: &[u8; 32], text: &str) -> String {
    blake3::keyed_hash(token_hash, text.as_bytes()).to_string()
}
