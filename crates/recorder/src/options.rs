//! Tells a command's own options from the program that it runs.
//!
//! Only the command's syntax decides. A partition may be named `test`, and a program may exist on
//! other hosts alone. The library and `record` both compile this file.

use std::ffi::OsString;

/// Slurm's options that never take the next word, from srun(1) and salloc(1).
const SLURM_FLAGS: &str = "bcast bell compress contiguous disable-status exact exclusive \
    external-launcher get-user-env help hold immediate interactive kill-command kill-on-bad-exit \
    label multi-prog nice no-allocate no-bell no-kill no-shell oom-kill-step overcommit overlap \
    oversubscribe preserve-env propagate pty quiet quit-on-interrupt reboot resv-ports send-libs \
    spread-job stepmgr test-only unbuffered usage use-min-nodes verbose version wait-for-children \
    x11";
/// Those of MPICH's launcher.
const HYDRA_FLAGS: &str = "disable-auto-cleanup disable-hostname-propagation disable-x enable-x \
    envall envnone genvall genvnone info l prepend-rank print-all-exitcodes print-rank-map profile \
    skip-launch-node v verbose";
/// Those of Open MPI's that may be the last before the program.
const OPEN_MPI_FLAGS: &str = "allow-run-as-root bind-to-core bind-to-socket bycore bynode byslot \
    continuous d debug-daemons display-allocation display-map enable-recovery leave-session-attached \
    merge-stderr-to-stdout nolocal nooversubscribe noprefix oversubscribe pernode q quiet \
    report-bindings report-state-on-timeout get-stack-traces show-progress tag-output \
    timestamp-output use-hwthread-cpus xml";
/// Commands that run the rest of their line, with the short and long options that take a value.
const PREFIXES: [(&str, &str, &str); 8] = [
    ("env", "uCS", "unset chdir split-string"),
    ("nice", "n", "adjustment"),
    ("nohup", "", ""),
    ("numactl", "imNCpP", "interleave membind cpunodebind physcpubind preferred preferred-many"),
    ("stdbuf", "ioe", "input output error"),
    ("taskset", "", ""),
    ("time", "fo", "format output"),
    ("timeout", "ks", "kill-after signal"),
];

#[derive(Clone, Copy)]
pub enum Syntax {
    Slurm,
    Hydra,
    /// MPICH's or Open MPI's launcher, where it is not known which.
    AnyMpirun,
    /// `getopt_long`, with the short and the long options that take a value.
    Plain(&'static str, &'static str),
}

impl Syntax {
    pub fn of_launcher(name: &str) -> Option<Self> {
        let known = [("srun", Self::Slurm), ("mpirun", Self::Hydra), ("mpiexec", Self::Hydra)];
        known.into_iter().find(|(start, _)| name.starts_with(start)).map(|(_, syntax)| syntax)
    }

    pub fn of_prefix(name: &str) -> Option<Self> {
        let plain = PREFIXES.iter().find(|prefix| prefix.0 == name);
        let plain = plain.map(|&(_, short, long)| Self::Plain(short, long));
        plain.or((name == "salloc").then_some(Self::Slurm))
    }

    /// Slurm takes any start of an option's name that no other shares.
    pub fn is_export(name: &str) -> bool {
        name.starts_with("--exp") && "--export".starts_with(name)
    }

    /// Each option at the start of `words`, with its values.
    pub fn options(self, mut words: &[OsString]) -> impl Iterator<Item = &[OsString]> {
        std::iter::from_fn(move || {
            let word = words.first()?.to_string_lossy();
            let next = words.get(1).map(|next| next.to_string_lossy()).unwrap_or_default();
            let values = (word.starts_with('-') && word != "--").then(|| self.values(&word, &next));
            words.split_off(..words.len().min(1 + values?))
        })
    }

    /// How many words after `option` are its own.
    fn values(self, option: &str, next: &str) -> usize {
        let name = option.trim_start_matches('-');
        let abbreviates = |names: &str| names.split_whitespace().any(|it| it.starts_with(name));
        // In a group of letters, the first that can have a value takes the rest of the word.
        let ends_with_valued = |required: &str, optional: &str| {
            let first = name.find(|letter| required.contains(letter) || optional.contains(letter));
            first.is_some_and(|at| at + 1 == name.len() && required.contains(&name[at..]))
        };
        let is_long = option.starts_with("--");
        usize::from(match self {
            Self::Hydra | Self::AnyMpirun
                if matches!(name, "genv" | "env") && !next.contains('=') =>
            {
                return 2;
            }
            Self::AnyMpirun if name.ends_with("mca") => return 2,
            Self::AnyMpirun => {
                let mut flags =
                    HYDRA_FLAGS.split_whitespace().chain(OPEN_MPI_FLAGS.split_whitespace());
                !next.starts_with('-') && !flags.any(|flag| flag == name)
            }
            Self::Hydra => !HYDRA_FLAGS.split_whitespace().any(|flag| flag == name),
            _ if is_long && name.contains('=') => false,
            // Free text may look like an option. Otherwise one that does follows a newer flag.
            Self::Slurm if is_long && abbreviates("comment extra job-name") => true,
            Self::Slurm if is_long => {
                name == "wait" || !abbreviates(SLURM_FLAGS) && !next.starts_with('-')
            }
            Self::Slurm => ends_with_valued("AbBcCdDeFGiJLmMnNopqrStTwWx", "IkK"),
            Self::Plain(_, long) if is_long => abbreviates(long),
            Self::Plain(short, _) => ends_with_valued(short, ""),
        })
    }
}
