//! The flags that make a scenario. What their values mean is for [`Scenario`] to say.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use encoding_rs::{UTF_8, WINDOWS_1252};
use ripplecast_api::{Scenario, StallAt};
use ripplecast_sim::{Clause, Variants};

const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Debug, Args)]
#[command(
    next_help_heading = "Scenario (flags repeat and combine; most select by rank, node, step and region)"
)]
pub struct ScenarioFlags {
    /// OS detours take a share of the time: node=417,share=2%[,detour=1ms]
    #[arg(long, value_name = "SETTINGS")]
    jitter: Vec<String>,
    /// Calls and transfers take longer: region=halo,by=20%[,kind=p2p|collective|residual]
    #[arg(long, value_name = "SETTINGS")]
    slow_comm: Vec<String>,
    /// Compute takes longer, or with a negative share less: rank=17,by=50%
    #[arg(long, value_name = "SETTINGS")]
    slow_compute: Vec<String>,
    /// File calls (MPI_File_*) take longer, or with a negative share less: region=restart,by=50%
    #[arg(long, value_name = "SETTINGS")]
    slow_io: Vec<String>,
    /// Lengthen the first selected compute block of each selected step: rank=7,step=8,for=300ms
    #[arg(long, value_name = "SETTINGS")]
    delay: Vec<String>,
    /// Take out the origin that `why` finds for a step or a wait: step=8112[,rank=4000]
    #[arg(long, value_name = "SETTINGS", value_parser = stall_at)]
    pub remove_stall: Vec<StallAt>,
    /// Take time out of one event or of compute: rank=7,event=1234,by=300ms[,part=gap] or rank=7,by=30%
    #[arg(long, value_name = "SETTINGS")]
    shorten: Vec<String>,
    /// Cut selected compute blocks that are too long: rank=0,region=write,over=10ms,to=2ms[,of=work|calls|io|tracer|off-cpu]
    #[arg(long, value_name = "SETTINGS")]
    trim: Vec<String>,
    /// In each step, the selected ranks' compute takes the mean of theirs: region=physics
    #[arg(long, value_name = "SETTINGS")]
    balance: Vec<String>,
    /// Take what `diagnose` finds back to its reference, after all other changes: of=delays|levels|slowdowns|all,rank=7[,time=compute,polling,calls,transfers,files,off-cpu,tracer][,in=start-up|steps|shut-down][,over=5ms,under=9ms], or by=60% of that time
    #[arg(long, value_name = "SETTINGS")]
    mend: Vec<String>,
    /// Exchanges or collectives do not block, and are waited for after the compute that follows: region=halo[,call=allreduce][,share=80%]
    #[arg(long, value_name = "SETTINGS")]
    overlap: Vec<String>,
    /// Collectives are not made, or only each Nth of a communicator in a step: call=barrier[,keep=10]
    #[arg(long, value_name = "SETTINGS")]
    drop: Vec<String>,
    /// Several exchanges in a row are one, made where the last was: region=halo,every=4
    #[arg(long, value_name = "SETTINGS")]
    merge: Vec<String>,
    /// Ranks lie on other nodes: per-node=16, order=block|cyclic|best, or file=MAP with a host for each rank
    #[arg(long, value_name = "SETTINGS")]
    place: Vec<String>,
    /// Change the network between nodes: latency=+1us,bandwidth=50%[,node=417 or switch=NAME]
    #[arg(long, value_name = "SETTINGS")]
    network: Vec<String>,
    /// Costs held to the recording, or LogGPS alone [default: anchored]
    #[arg(long, value_parser = ["anchored", "model"])]
    costs: Option<String>,
    /// Parameters for --costs model: L=2500ns,o=1500ns,g=1000ns,G=6ns,S=65535
    #[arg(long, value_name = "SETTINGS")]
    loggp: Vec<String>,
    /// Whether noise may restart at waits and cuts, or keeps one clock, which is slower [default: restarted]
    #[arg(long, value_name = "CLOCK", value_parser = ["restarted", "exact"])]
    noise_clock: Option<String>,
    /// Which draw of the noise [default: 0]
    #[arg(long, value_name = "N")]
    seed: Option<String>,
    /// That many draws, with their spread
    #[arg(long, value_name = "N")]
    seeds: Option<String>,
    /// Several values for one setting: jitter.share=1%,2%,4%
    #[arg(long, value_name = "SETTING=VALUES")]
    sweep: Option<String>,
    /// The same in a TOML file. Flags add to it
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
}

impl ScenarioFlags {
    pub fn read(&self) -> anyhow::Result<Scenario> {
        let mut scenario = Scenario::default();
        if let Some(path) = &self.scenario {
            scenario = Scenario::from_toml(&read_text(path)?)
                .with_context(|| path.display().to_string())?;
            scenario.inline_files(|file| read_text(&path.with_file_name("").join(file)))?;
        }
        let flags: [(&str, &[String]); 20] = [
            ("jitter", &self.jitter),
            ("slow-comm", &self.slow_comm),
            ("slow-compute", &self.slow_compute),
            ("slow-io", &self.slow_io),
            ("delay", &self.delay),
            ("shorten", &self.shorten),
            ("trim", &self.trim),
            ("balance", &self.balance),
            ("mend", &self.mend),
            ("overlap", &self.overlap),
            ("drop", &self.drop),
            ("merge", &self.merge),
            ("place", &self.place),
            ("network", &self.network),
            ("loggp", &self.loggp),
            ("costs", self.costs.as_slice()),
            ("noise-clock", self.noise_clock.as_slice()),
            ("seed", self.seed.as_slice()),
            ("seeds", self.seeds.as_slice()),
            ("sweep", self.sweep.as_slice()),
        ];
        for (flag, texts) in flags {
            texts.iter().try_for_each(|text| scenario.add_flag(flag, text))?;
        }
        scenario.inline_files(|file| read_text(Path::new(file)))?;
        scenario.read_stalls();
        scenario.check()?;
        Ok(scenario)
    }
}

/// In the encoding that its byte order mark gives, or else UTF-8, or else Latin-1.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    let read =
        File::open(path).and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes));
    let length = read.with_context(|| format!("{} cannot be read", path.display()))?;
    ensure!(length as u64 <= MAX_FILE_BYTES, "{} is past the limit of 1 MiB", path.display());
    let encoding = if str::from_utf8(&bytes).is_ok() { UTF_8 } else { WINDOWS_1252 };
    let text = encoding.decode(&bytes).0.into_owned();
    ensure!(!text.contains('\0'), "{} is not text; save it as UTF-8", path.display());
    ensure!(!text.trim().is_empty(), "{} is empty", path.display());
    Ok(text)
}

pub fn stall_at(text: &str) -> anyhow::Result<StallAt> {
    Ok(StallAt::try_from(&Clause::of_stall(text)?)?)
}
