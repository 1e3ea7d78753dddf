//! Every time, share, rank, node and step in a sentence is a field of its answer.
//!
//! The other checks hold the fields to the rows, so this one carries their verdict over to the words.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{Checker, Claim};
use crate::json::{int, list, ranges};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Figure {
    /// With half the worth of its last digit.
    Time {
        ns: f64,
        within: f64,
    },
    Percent {
        value: f64,
        within: f64,
    },
    /// "Under so many percent was lost."
    LostUnder(f64),
    Rank(u32),
    Node(u32),
    Step(u32),
    /// Of ranks, nodes or steps.
    Count(u32),
}

fn figures(sentence: &str) -> Vec<Figure> {
    let words: Vec<_> = sentence.split([' ', '(', ')']).filter(|word| !word.is_empty()).collect();
    let bare =
        |word: &str| word.trim_end_matches([',', '.', ';', ':']).trim_end_matches("'s").to_owned();
    let decimal = |text: &str| {
        let decimals = text.split_once('.').map_or(0, |(_, digits)| digits.len());
        let value: f64 = text.replace(',', "").parse().ok().filter(|it: &f64| it.is_finite())?;
        Some((value, 0.500_001 / 10f64.powi(decimals as i32)))
    };
    let mut found = Vec::new();
    for (at, word) in words.iter().enumerate() {
        let unit = words.get(at + 1).map(|next| bare(next)).unwrap_or_default();
        let scale = ["ns", "us", "ms", "s"].iter().position(|known| *known == unit);
        if let (Some(power), Some((value, within))) = (scale, decimal(word)) {
            let scale = 1000f64.powi(power as i32);
            found.push(Figure::Time { ns: value * scale, within: within * scale });
        } else if let Some((value, within)) = bare(word).strip_suffix('%').and_then(decimal) {
            let is_bound = at > 0
                && words[at - 1] == "under"
                && words[at..].iter().any(|it| bare(it) == "lost");
            found.push(if is_bound {
                Figure::LostUnder(value)
            } else {
                Figure::Percent { value, within }
            });
        }
        if ["ranks", "nodes", "steps", "peers"].contains(&unit.as_str()) && !word.ends_with(',') {
            found.extend(word.replace(',', "").parse().ok().map(Figure::Count));
        }
        let figure: fn(u32) -> Figure = match word.to_lowercase().trim_end_matches('s') {
            "rank" => Figure::Rank,
            "node" => Figure::Node,
            "step" => Figure::Step,
            _ => continue,
        };
        // "rank 3", or "ranks 3, 5..8 and 9", but not the count in "and 31 more".
        let longest = if word.ends_with('s') { usize::MAX } else { 1 };
        let items = (at + 1..words.len()).filter(|&at| words[at] != "and").take(longest);
        let ends = |at: usize| -> Option<Vec<u32>> {
            let counted = ["more", "other", "others", "ns", "us", "ms", "s", "times", "of"];
            let next = words.get(at + 1).filter(|_| !words[at].ends_with(','));
            if next.is_some_and(|next| counted.contains(&bare(next).as_str())) {
                return None;
            }
            bare(words[at]).split("..").map(|end| end.parse().ok()).collect()
        };
        found.extend(items.map_while(ends).flatten().map(figure));
    }
    found
}

/// The ranks that some words name, in their order.
pub(crate) fn ranks_in(words: &str) -> Vec<u32> {
    let rank = |figure| if let Figure::Rank(rank) = figure { Some(rank) } else { None };
    figures(words).into_iter().filter_map(rank).collect()
}

/// The numbers of an answer, each with the name of its field, by the object that holds them.
#[derive(Default)]
struct Fields(Vec<Vec<(String, f64)>>);

impl Fields {
    fn add(&mut self, object: &Value) {
        let mut own = Vec::new();
        for (key, value) in object.as_object().into_iter().flatten() {
            self.add_field(key, value, &mut own);
        }
        self.0.push(own);
    }

    fn add_field(&mut self, key: &str, value: &Value, own: &mut Vec<(String, f64)>) {
        match value {
            Value::Number(number) => own.extend(number.as_f64().map(|it| (key.to_owned(), it))),
            Value::Array(items) => {
                let size = if items.first().is_some_and(Value::is_array) {
                    ranges(value).len()
                } else {
                    items.len()
                };
                own.push(("count".to_owned(), size as f64));
                if key == "evidence" {
                    self.add_sums(items);
                }
                let inner = |item: &'_ Value| {
                    if item.is_array() { list(item).to_vec() } else { vec![item.clone()] }
                };
                items.iter().flat_map(inner).for_each(|item| self.add_field(key, &item, own));
            }
            Value::Object(_) => self.add(value),
            _ => {}
        }
    }

    /// What evidence adds up to: in all, for each of its steps, and for each piece.
    fn add_sums(&mut self, evidence: &[Value]) {
        let sum = |key: &str| evidence.iter().map(|it| int(&it[key])).sum::<i64>() as f64;
        let steps: BTreeSet<_> = evidence.iter().flat_map(|it| ranges(&it["steps"])).collect();
        let steps = steps.len() as f64;
        let shares = [[1.0; 2], [steps; 2], [sum("pieces"), sum("reference_pieces")]];
        for [own, theirs] in shares {
            let times =
                [sum("spent_ns") / own, sum("reference_ns") / theirs, sum("excess_ns") / own];
            self.0.push(times.map(|ns| ("sum_ns".to_owned(), ns)).into());
        }
        self.0.push(vec![("count".to_owned(), steps)]);
    }

    fn named(&self, parts: &[&str]) -> impl Iterator<Item = f64> {
        let is_named = move |key: &str| parts.iter().any(|part| key.contains(part));
        self.0.iter().flatten().filter(move |(key, _)| is_named(key)).map(|&(_, value)| value)
    }

    /// The pairs of times within each object.
    fn pairs(&self) -> impl Iterator<Item = (f64, f64)> {
        self.0.iter().flat_map(|own| {
            let times = || own.iter().filter(|(key, _)| key.ends_with("_ns")).map(|it| it.1);
            times().flat_map(move |one| times().map(move |other| (one, other)))
        })
    }

    fn hold(&self, figure: Figure, total_ns: f64) -> bool {
        let has = |parts: &[&str], number: u32| self.named(parts).any(|it| it == f64::from(number));
        match figure {
            Figure::Time { ns, within } => (self.named(&["_ns"]))
                .chain(self.pairs().map(|(one, other)| one - other))
                .any(|field| (field - ns).abs() <= within + 1.0),
            Figure::Percent { value, within } => (self.named(&["_ns"]).map(|ns| ns / total_ns))
                .chain(self.pairs().flat_map(|(one, other)| [one / other, one / other - 1.0]))
                .chain(self.named(&["share"]))
                .any(|share| (100.0 * share - value).abs() <= within),
            Figure::LostUnder(percent) => {
                self.named(&["lost_ns"]).all(|ns| 100.0 * ns < percent * total_ns)
            }
            Figure::Rank(rank) => has(&["rank", "candidates", "peers"], rank),
            Figure::Node(node) => has(&["node"], node),
            Figure::Step(step) => has(&["step"], step),
            Figure::Count(count) => {
                let counts =
                    ["count", "ranks", "steps", "companions", "candidates", "period", "nodes"];
                // Companions and peers may be counted with the rank itself, or without it.
                self.named(&counts).any(|field| (field - f64::from(count)).abs() <= 1.0)
            }
        }
    }
}

impl Checker<'_> {
    pub(super) fn sentence(&mut self, answer: &Value, key: &str) {
        let (sentence, mut fields) = (answer[key].as_str().unwrap_or(""), Fields::default());
        fields.add(answer);
        let total_ns = answer["judged_ns"].as_i64().unwrap_or_else(|| self.rows.total_ns());
        // A region's name may look like a figure.
        let names = self.rows.names().filter(|name| name.contains(' '));
        let bare = names.fold(sentence.to_owned(), |text, name| text.replace(name, "REGION"));
        for figure in figures(&bare) {
            let holds = fields.hold(figure, total_ns as f64);
            self.hold(Claim::Words, holds, || format!("no field has {figure:?}: {sentence}"));
        }
    }
}
