//! The kinds of clause, described for forms. Their settings are found by reading an example with
//! the parser itself, so the description cannot fall behind it.

use serde::Serialize;
use utoipa::ToSchema;

use super::Clause;
use super::changes::KINDS;
use super::reader::{Reader, Setting};

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ClauseKind {
    /// Its field in a scenario.
    kind: String,
    title: &'static str,
    /// A clause that suits any trace.
    example: Clause,
    settings: Vec<Setting>,
}

/// Clauses that read settings which their kind's example does not.
const OTHER_FORMS: [(&str, &str); 1] = [("shorten", "by=3ms,rank=0,event=0")];

impl ClauseKind {
    pub fn all() -> Vec<Self> {
        let described = KINDS.iter().map(|kind| {
            let read = |text: &str| {
                let clause = text.parse().expect("the example is well formed");
                let settings = Reader::settings(&clause, |reader| kind.read(reader));
                (clause, settings.expect("the example is valid"))
            };
            let (example, mut settings) = read(kind.example);
            for (_, other) in OTHER_FORMS.iter().filter(|(flag, _)| *flag == kind.flag) {
                let mut more = read(other).1;
                more.retain(|new| settings.iter().all(|known| known.name != new.name));
                settings.extend(more.into_iter().map(|new| Setting { required: false, ..new }));
            }
            ClauseKind { kind: kind.flag.replace('-', "_"), title: kind.title, example, settings }
        });
        described.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn every_flag_is_described_with_the_settings_that_it_reads() {
        let kinds = ClauseKind::all();
        assert_eq!(kinds.len(), Scenario::CLAUSE_FLAGS.len());
        for (kind, flag) in kinds.iter().zip(Scenario::CLAUSE_FLAGS) {
            let (mut by_flag, text) = (Scenario::default(), kind.example.to_string());
            by_flag.add_flag(flag, &text).unwrap();
            assert_eq!(Scenario::from_toml(&format!("{} = '{text}'", kind.kind)), Ok(by_flag));
        }
        let trim = kinds.iter().find(|own| own.kind == "trim").unwrap();
        let setting = |name| trim.settings.iter().find(|own| own.name == name).unwrap();
        assert!(setting("to").required && !setting("only").required);
        assert!(setting("of").choices.contains(&"tracer"));
    }
}
