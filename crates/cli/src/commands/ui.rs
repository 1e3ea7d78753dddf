//! `ui`: opens the web view on this machine, for the embedded server or a cluster.

use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use ripplecast_api::{ApiError, Client};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

use crate::gateway;
use crate::output::{Output, note};
use crate::session::Session;

/// Long enough for a cluster to choose a new leader.
const ELECTION: Duration = Duration::from_secs(5);

/// Serve the web view, and print an address that signs a browser in
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast ui
  ripplecast ui ocean --step 8112
  ripplecast ui --port 7421          # on a login node, with ssh -L 7421:127.0.0.1:7421")]
pub struct Ui {
    /// Start at this run, or at this trace's as-recorded run
    run: Option<String>,
    /// Start at why this step was slow
    #[arg(long, requires = "run")]
    step: Option<u32>,
    /// The port on 127.0.0.1 [default: a free one]
    #[arg(long)]
    port: Option<u16>,
    /// Also end when stdin closes, as it does when the program that started this one ends
    #[arg(long)]
    until_stdin_closes: bool,
}

#[derive(Serialize)]
struct Opened {
    url: String,
}

impl Ui {
    /// Its calls also show a wrong address or token here, and not first in the browser.
    fn first_view(&self, session: &Session) -> Result<String, ApiError> {
        let client = &session.client;
        if !session.is_embedded() && !is_serving(client)? {
            note("warning: the cluster does not answer, so the pages begin with its servers");
            return Ok("/cluster?".to_owned());
        }
        let Some(run) = &self.run else { return Ok("/?".to_owned()) };
        Ok(match (client.run(run)?.name(), self.step) {
            (run, None) => format!("/runs/{run}?"),
            (run, Some(step)) => format!("/runs/{run}/why?step={step}&"),
        })
    }

    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, self.port.unwrap_or(0)))
            .context("that port cannot be used; leave --port out for a free one")?;
        listener.set_nonblocking(true)?;
        let session = Session::open_live()?;
        let view = self.first_view(&session)?;
        let mut key = [0; 16];
        getrandom::fill(&mut key).map_err(|error| anyhow::anyhow!("no random key: {error}"))?;
        let key = format!("{:032x}", u128::from_le_bytes(key));
        // A browser never sends a fragment. No browser is started, since `ps` would show the key.
        let url = format!("http://{}/#{view}key={key}", listener.local_addr()?);

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let served = runtime.block_on(async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            output.show(&Opened { url }, |text, opened| text.line(&opened.url))?;
            if !output.json {
                note("Open that address in a browser. It works until you stop this with Ctrl-C.");
            }
            let listener = tokio::net::TcpListener::from_std(listener)?;
            tokio::select! {
                ended = axum::serve(listener, gateway::router(&session.client, &key)) => ended?,
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                () = stdin_closed(), if self.until_stdin_closes => {}
            }
            Ok(())
        });
        // A call that is being passed on may wait for a long run.
        runtime.shutdown_background();
        served
    }
}

/// False if a server lives but holds or refuses calls, as each does in turn once the majority is lost.
fn is_serving(client: &Client) -> Result<bool, ApiError> {
    client.with_patience(ELECTION).get::<bool>("/healthz", &())?;
    let ((sender, outcome), asker) = (std::sync::mpsc::channel(), client.clone());
    let page = ripplecast_api::Page { limit: Some(1), before: None };
    std::thread::spawn(move || sender.send(asker.traces_with(&[], &page).map(drop)).is_ok());
    outcome.recv_timeout(ELECTION).map_or(Ok(false), |asked| asked.map(|()| true))
}

async fn stdin_closed() {
    let drain = || std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
    drop(tokio::task::spawn_blocking(drain).await);
}
