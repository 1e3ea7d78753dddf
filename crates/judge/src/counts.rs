//! Counts the outcomes of many programs, and says whether they meet the aim.

use std::fmt;

use crate::Outcome;

/// Doubt would meet the other aims by itself, so at most one program in so many may end in it.
const UNDECIDED_PARTS: usize = 20;

#[derive(Debug)]
pub struct Counts(Vec<Outcome>);

impl Counts {
    fn of(&self, outcome: Outcome) -> usize {
        self.0.iter().filter(|&&own| own == outcome).count()
    }

    /// No wrong rank, no false "healthy", and "cannot tell" in at most 5%.
    pub fn meet_the_aim(&self) -> bool {
        self.of(Outcome::WrongRank) + self.of(Outcome::FalseHealthy) == 0
            && UNDECIDED_PARTS * self.of(Outcome::CannotTell) <= self.0.len()
    }
}

impl FromIterator<Outcome> for Counts {
    fn from_iter<I: IntoIterator<Item = Outcome>>(outcomes: I) -> Self {
        Self(Vec::from_iter(outcomes))
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} programs: {} right, {} wrong rank, {} false healthy, {} cannot tell",
            self.0.len(),
            self.of(Outcome::Right),
            self.of(Outcome::WrongRank),
            self.of(Outcome::FalseHealthy),
            self.of(Outcome::CannotTell),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::Outcome::*;
    use super::*;

    #[test]
    fn one_wrong_answer_misses_the_aim_and_so_does_doubt_past_a_twentieth() {
        for (outcome, count, is_met) in [
            (CannotTell, 5, true),
            (CannotTell, 6, false),
            (FalseHealthy, 1, false),
            (WrongRank, 1, false),
        ] {
            let counts: Counts =
                (0..100).map(|n| if n < count { outcome } else { Right }).collect();
            assert_eq!(counts.meet_the_aim(), is_met, "{counts}");
        }
    }
}
