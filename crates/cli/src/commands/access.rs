//! `access setup`, `first-token`, `token` and `revoke`.

use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use ripplecast_api::{Revoked, Token, TokenRequest, segment};
use ripplecast_server::access::{self, ADMIN_TOKEN_FILE, AUTHORITY_FILE};
use serde_json::json;

use crate::output::Output;
use crate::output::units::counted;
use crate::session::Session;

/// Set up a cluster's TLS and secret, and make or revoke tokens
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast access setup --dir ~/access --hosts hpc-a,hpc-b,hpc-c
  ripplecast access token --user ana --group ocean --expires 90d
  ripplecast access token --upload ocean-42
  ripplecast access revoke ana")]
pub struct Access {
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, Subcommand)]
enum Action {
    /// Make the folder that every server takes as --access
    ///
    /// Run again, it keeps the secret and the authority, and adds these hosts to the certificate.
    Setup {
        /// The folder to make. Anyone who can read it is an admin
        #[arg(long)]
        dir: PathBuf,
        /// The servers' host names or IP addresses, as clients will give them. `*.lab.org` works too
        #[arg(long, required = true, value_delimiter = ',', num_args = 1..)]
        hosts: Vec<String>,
    },
    /// Print a cluster's first admin token, where its servers could not write it for you
    FirstToken {
        /// From a server's refusal of the token that `access setup` printed
        salt: String,
        /// The servers' access folder, or a copy
        #[arg(long)]
        dir: PathBuf,
    },
    /// Make a token and print it
    Token {
        /// Who will own what the token makes [default: you]
        #[arg(long, required_unless_present = "upload")]
        user: Option<String>,
        /// Allow everything
        #[arg(long, conflicts_with = "upload")]
        admin: bool,
        /// Allow only uploading this trace, as a batch job needs
        #[arg(long, value_name = "TRACE")]
        upload: Option<String>,
        /// Share traces with this group. May be repeated [default: with all who have no group; for
        /// --upload, the user's groups]
        #[arg(long = "group", value_name = "GROUP", value_delimiter = ',')]
        groups: Vec<String>,
        /// How long the token works, such as 90d or 12h [default: until it is revoked]
        #[arg(long, value_name = "TIME")]
        expires: Option<String>,
    },
    /// Revoke all of a user's tokens
    Revoke {
        /// The name given to `access token`
        user: String,
    },
}

impl Access {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        match self.action {
            Action::Setup { dir, hosts } => set_up(&std::path::absolute(dir)?, &hosts, output),
            Action::FirstToken { salt, dir } => {
                let token = access::first_token(&dir, &salt)?;
                output.show(&json!({ "token": token }), |text, _| text.line(&token))
            }
            Action::Token { user, admin, upload, groups, expires } => {
                let request = TokenRequest { user, admin, upload, groups, expires };
                let made: Token = Session::open()?.client.post("/v1/tokens", &request)?;
                output.show(&made, |text, made| text.line(&made.token))
            }
            Action::Revoke { user } => {
                let path = format!("/v1/tokens/{}", segment(&user));
                let revoked: Revoked = Session::open()?.client.delete(&path)?;
                output.show(&revoked, |text, revoked| {
                    text.line(format!(
                        "Revoked {} of {}.",
                        counted(revoked.tokens, "token"),
                        revoked.user
                    ));
                })
            }
        }
    }
}

fn set_up(dir: &Path, hosts: &[String], output: Output) -> anyhow::Result<()> {
    let token = access::set_up(dir, hosts)?;
    let (authority, token_file) = (dir.join(AUTHORITY_FILE), dir.join(ADMIN_TOKEN_FILE));
    output.show(&json!({ "dir": dir, "ca": authority, "token": token }), |text, _| {
        let serve =
            format!("ripplecast serve --data DIR --listen 0.0.0.0:7420 --access {}", dir.display());
        text.line(format!("Set up {}. On every host:", dir.display()));
        let first = hosts.iter().take(5).map(|host| format!("{host}:7420"));
        let first = Vec::from_iter(first).join(",");
        text.line(format!("  {serve} --join {first}"));
        text.line("Then once, to found the cluster:");
        text.line(format!("  ripplecast cluster init {first} --access {}", dir.display()));
        text.line("To use the cluster as its admin:");
        text.line(format!("  export RIPPLECAST_URL=https://{}:7420", hosts[0]));
        text.line(format!("  export RIPPLECAST_CA={}", authority.display()));
        text.line(format!("  export RIPPLECAST_TOKEN=$(cat {})", token_file.display()));
    })
}
