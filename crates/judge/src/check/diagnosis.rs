//! The claims of `diagnose`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde_json::Value;

use super::cells::{Cell, Cells, Phase};
use super::mend::Change;
use super::rows::{Row, Rows};
use super::{Checker, Claim};
use crate::json::{int, list, numbers, ranges, words};

/// The kinds that say of each of their ranks that it took longer than its reference.
pub(crate) const RANK_FAULTS: [&str; 3] = ["stall", "recurring", "slow"];

/// A scenario's flags, each with its value.
fn clauses(scenario: &Value) -> Vec<Vec<String>> {
    words(scenario).chunks(2).map(<[String]>::to_vec).collect()
}

/// Without those of the finding that it is behind.
fn own_clauses(finding: &Value, findings: &[Value]) -> Vec<Vec<String>> {
    let ahead = finding["behind"].as_u64().and_then(|at| findings.get(at as usize));
    let theirs = ahead.map_or(Vec::new(), |it| clauses(&it["scenario"]));
    Vec::from_iter(clauses(&finding["scenario"]).into_iter().filter(|it| !theirs.contains(it)))
}

/// What a rank computes in its steps.
fn load_ns(rows: &Rows, rank: u32) -> f64 {
    let work = |row: &Row| row.gap_ns + if rows.is_compute(row) { row.length_ns() } else { 0 };
    rows.of(rank).iter().filter(|row| row.step.is_some()).map(work).sum::<i64>() as f64
}

impl Checker<'_> {
    pub fn diagnosis(&mut self, diagnosis: &Value) -> Result<()> {
        let total_ns = self.rows.total_ns();
        let said_ns = int(&diagnosis["total_ns"]);
        self.hold(Claim::Time, said_ns == total_ns, || {
            format!("the run took {total_ns}, not {said_ns}")
        });
        self.sentence(diagnosis, "answer");
        self.doubt(diagnosis);
        self.no_fault(diagnosis);
        let findings = list(&diagnosis["findings"]);
        for finding in findings.iter().filter(|it| it["kind"] != "hang") {
            self.finding(finding, findings)?;
            self.alone(finding, diagnosis)?;
        }
        let mended_ns = self.answers.total_ns(&words(&diagnosis["scenario"]))?;
        self.gain(diagnosis, "gain_ns", total_ns - mended_ns);
        let shared = findings.iter().filter(|it| it["kind"] == "bottleneck");
        let shared = shared.filter(|it| !list(&it["evidence"]).is_empty());
        let kept_ns = shared.filter_map(|it| it["kept_ns"].as_i64()).sum::<i64>();
        let left_ns = (int(&diagnosis["lost_ns"]) - int(&diagnosis["gain_ns"]) - kept_ns).max(0);
        self.gain(diagnosis, "unexplained_ns", left_ns);
        self.all_that_is_lost(diagnosis)?;
        for host in words(&diagnosis["exclude"]) {
            self.excluded(&host, diagnosis);
        }
        Ok(())
    }

    fn finding(&mut self, finding: &Value, all: &[Value]) -> Result<()> {
        let (ranks, text) = (numbers(&finding["ranks"]), &finding["text"]);
        self.sentence(finding, "text");
        self.evidence(finding);
        let (range, total_ns) = (list(&finding["gain_range_ns"]), self.rows.total_ns());
        self.hold(Claim::Gain, range.iter().all(|end| int(end) <= total_ns), || {
            format!("the run took only {total_ns}: {range:?} for {text}")
        });
        self.throughout(finding);
        let hosts = BTreeSet::from_iter(ranks.iter().filter_map(|&rank| self.host(rank)));
        let is_placed = hosts == BTreeSet::from_iter(words(&finding["hosts"]))
            && hosts.len() == list(&finding["nodes"]).len();
        self.hold(Claim::Place, is_placed, || format!("its hosts are {hosts:?}: {text}"));
        let steps = ranges(&finding["steps"]);
        self.cause(
            finding,
            &ranks,
            |step| steps.is_empty() || step.is_some_and(|it| steps.contains(&it)),
            1,
        );

        let ahead = finding["behind"].as_u64().and_then(|at| all.get(at as usize));
        let before = ahead.map(|it| self.answers.rows(&words(&it["scenario"]))).transpose()?;
        let after = self.answers.rows(&words(&finding["scenario"]))?;
        let before_ns = before.as_ref().unwrap_or(&self.rows).total_ns();
        self.gain(finding, "gain_ns", before_ns - after.total_ns());

        for spell in list(&finding["spells"]) {
            let rows = self.answers.rows(&words(&spell["scenario"]))?;
            self.gain(spell, "gain_ns", before_ns - rows.total_ns());
            let within = int(&spell["first_step"])..=int(&spell["last_step"]);
            let is_named = |change: &Change| {
                matches!(change.phase, Phase::Step(step) if within.contains(&step.into()))
                    && ranks.contains(&change.rank)
            };
            self.scope(&self.changes(before.as_ref(), &rows), is_named, spell);
        }

        let mut changes = self.changes(before.as_ref(), &after);
        // Sharing work evenly gives some to the ranks that have less.
        if words(&finding["scenario"]).iter().any(|word| word == "--balance") {
            let [taken_ns, added_ns] = [1, -1]
                .map(|sign| changes.iter().map(|it| (sign * it.taken_ns).max(0)).sum::<i64>());
            self.hold(Claim::Mend, 10 * (taken_ns - added_ns).abs() <= taken_ns, || {
                format!("it takes {taken_ns} and adds {added_ns}: {text}")
            });
            changes.retain(|it| it.taken_ns > 0);
        } else if text.as_str().is_some_and(|text| text.contains("shared unevenly")) {
            self.keep_the_mean(finding, &changes)?;
        }
        let is_named = |change: &Change| {
            let is_then = match change.phase {
                Phase::Step(step) => steps.is_empty() || steps.contains(&step),
                // A level holds throughout, and a finding outside the steps has none.
                _ => steps.is_empty() || finding["kind"] != "stall",
            };
            is_then && (ranks.contains(&change.rank) || finding["kind"] == "imbalance")
        };
        self.scope(&changes, is_named, text);
        let is_of_ranks = RANK_FAULTS.iter().any(|kind| finding["kind"] == *kind);
        if is_of_ranks || finding["kind"] == "slowdown" {
            let is_shown = !list(&finding["evidence"]).is_empty();
            self.hold(Claim::Spent, is_shown, || format!("it has no evidence: {text}"));
        }
        if is_of_ranks {
            // Evidence is of the run as it was, so it is held to the finding's own clauses alone.
            let own = own_clauses(finding, all).concat();
            let alone = ahead.map(|_| self.answers.rows(&own)).transpose()?;
            let taken = alone.map(|rows| self.changes(None, &rows));
            self.taken_as_stated(finding, taken.as_ref().unwrap_or(&changes));
            self.each_is_above_its_peers(&ranks, finding, &changes);
        }
        Ok(())
    }

    /// Flags that only shorten the heavy ranks leave them the mean load of their step group, apart from faults.
    fn keep_the_mean(&mut self, finding: &Value, changes: &[Change]) -> Result<()> {
        let group = &self.answers.steps(0)?["groups"][int(&finding["group"]) as usize];
        let words = group["members"].as_str().unwrap_or("").split([' ', ',']);
        let members = words.filter_map(|range| {
            let (first, last) = range.split_once("..").unwrap_or((range, range));
            Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
        });
        let members = Vec::from_iter(members.flatten());
        // The words of a group with many ranges name only the first.
        let is_whole = members.len() as i64 == int(&group["ranks"]);
        let sound = self.answers.rows(&["--mend", "of=all"].map(String::from))?;
        let mean_ns =
            members.iter().map(|&rank| load_ns(&sound, rank)).sum::<f64>() / members.len() as f64;
        let place = |it: &Change| (it.rank, it.region, it.phase);
        let faults = self.changes(None, &sound);
        let faults_ns = BTreeMap::from_iter(faults.iter().map(|it| (place(it), it.taken_ns)));
        // The flags take their share off a cell's faults too.
        let off_sound_ns = |it: &Change| {
            let all_ns = self.cells.get(it.rank, it.region, it.phase).map_or(0, Cell::work_ns);
            let fault_ns = faults_ns.get(&place(it)).copied().unwrap_or(0);
            it.taken_ns as f64 * (1. - fault_ns as f64 / all_ns.max(1) as f64)
        };
        let taken_ns = changes.iter().map(off_sound_ns).sum::<f64>();
        let heavy = changes.chunk_by(|left, right| left.rank == right.rank);
        let above_ns = heavy.map(|own| load_ns(&sound, own[0].rank) - mean_ns).sum::<f64>();
        self.hold(Claim::Mend, !is_whole || (taken_ns - above_ns).abs() <= above_ns / 10., || {
            format!(
                "it takes {taken_ns} off ranks that have {above_ns} above the mean: {}",
                finding["text"]
            )
        });
        Ok(())
    }

    /// What is said to go on throughout is run in nearly all steps.
    fn throughout(&mut self, finding: &Value) {
        let (text, steps) = (finding["text"].as_str().unwrap_or(""), ranges(&finding["steps"]));
        let Some(region) = finding["region_path"].as_str().and_then(|path| self.rows.name(path))
        else {
            return;
        };
        let mut ranks = numbers(&finding["ranks"]);
        if ranks.is_empty() {
            ranks.extend(0..self.rows.ranks.len() as u32);
        }
        let is_run = |step: &&u32| {
            ranks.iter().any(|&rank| self.cells.get(rank, region, Phase::Step(**step)).is_some())
        };
        let run = steps.iter().filter(is_run).count();
        let is_true = !text.contains("throughout") || 8 * run >= 7 * steps.len();
        self.hold(Claim::Words, is_true, || format!("only {run} steps have that region: {text}"));
    }

    /// Its cost with all other findings mended.
    fn alone(&mut self, finding: &Value, diagnosis: &Value) -> Result<()> {
        let (all, findings) = (clauses(&diagnosis["scenario"]), list(&diagnosis["findings"]));
        let own = |finding: &Value| own_clauses(finding, findings);
        let is_mended = |finding: &Value| own(finding).iter().all(|clause| all.contains(clause));
        if !is_mended(finding) {
            self.gain(finding, "alone_ns", int(&finding["gain_ns"]));
            return Ok(());
        }
        let others = findings.iter().filter(|it| !std::ptr::eq(*it, finding) && is_mended(it));
        let others = BTreeSet::from_iter(others.flat_map(own));
        let left_ns = self.answers.total_ns(&Vec::from_iter(others.into_iter().flatten()))?;
        let mended_ns = int(&diagnosis["total_ns"]) - int(&diagnosis["gain_ns"]);
        self.gain(finding, "alone_ns", left_ns - mended_ns);
        Ok(())
    }

    /// "Nothing else exceeds the bound": scans every cell of the replay that `lost_ns` is of.
    fn all_that_is_lost(&mut self, diagnosis: &Value) -> Result<()> {
        let mended = self.answers.rows(&words(&diagnosis["lost_scenario"]))?;
        self.gain(diagnosis, "lost_ns", self.rows.total_ns() - mended.total_ns());
        let bound = &diagnosis["bound"];
        let (share, least_ns) = (bound["share"].as_f64().unwrap_or(0.0), int(&bound["least_ns"]));
        let (left, mut worst) = (Cells::new(&mended), None);
        let peer_groups: Vec<_> = list(&diagnosis["peers"]).iter().map(ranges).collect();
        // Their work is judged piece by piece, and the bound is of steps.
        let unbounded = BTreeSet::from_iter(ranges(&diagnosis["without_steps"]));
        for (&(region, phase), cells) in
            left.0.iter().filter(|(key, _)| matches!(key.1, Phase::Step(_)))
        {
            for peers in &peer_groups {
                let compute = |cell: &Cell| cell.time("compute").unwrap_or_default();
                let reference_ns = self.cells.median(peers, region, phase, compute).most as f64;
                let pieces = self.cells.median(peers, region, phase, Cell::pieces).least.max(1);
                let bounded = peers.iter().filter(|rank| !unbounded.contains(rank));
                for (rank, cell) in bounded.filter_map(|rank| Some((*rank, cells.get(rank)?))) {
                    let more_work = (cell.pieces().most as f64 / pieces as f64).max(1.0);
                    let most_ns = ((1.0 + share) * reference_ns * more_work) as i64 + least_ns;
                    let over_ns = compute(cell).least - most_ns;
                    worst = worst.max(Some((over_ns, rank, region, phase)).filter(|_| over_ns > 0));
                }
            }
        }
        if let Some((over_ns, rank, region, phase)) = worst {
            let region = self.rows.text(region);
            self.reject(
                Claim::Bound,
                format!("rank {rank} is {over_ns} ns over {bound} in {region:?}, {phase:?}"),
            );
        }
        let stepping = (0..)
            .zip(&self.rows.ranks)
            .filter(|(_, rows)| rows.iter().any(|row| row.step.is_some()));
        let compared = BTreeSet::from_iter(peer_groups.iter().flatten());
        let left_out: Vec<u32> =
            stepping.map(|it| it.0).filter(|rank| !compared.contains(rank)).collect();
        self.hold(Claim::Bound, left_out.is_empty(), || {
            format!("ranks {left_out:?} have no peers")
        });
        Ok(())
    }

    /// A host is to be excluded only if most of its ranks are in findings, and were off their
    /// processors or slower in most of their work. More work in one region is no fault of the host's.
    fn excluded(&mut self, host: &str, diagnosis: &Value) {
        let ranks: Vec<u32> =
            (0..).zip(&self.rows.hosts).filter(|it| it.1 == host).map(|it| it.0).collect();
        let is_slow = |rank: &&u32| {
            let is_its =
                |it: &&Value| numbers(&it["ranks"]).contains(rank) && it["kind"] != "imbalance";
            let mut findings = list(&diagnosis["findings"]).iter().filter(is_its);
            findings.any(|it| {
                !it["cause"].is_null() || self.is_slower_throughout(**rank, it, diagnosis)
            })
        };
        let slow = ranks.iter().filter(is_slow).count();
        self.hold(Claim::Exclude, slow > 0 && 4 * slow >= 3 * ranks.len(), || {
            format!("{slow} of the {} ranks of {host} are slower in all their work", ranks.len())
        });
    }

    fn is_slower_throughout(&self, rank: u32, finding: &Value, diagnosis: &Value) -> bool {
        let mut peer_groups = list(&diagnosis["peers"]).iter().map(ranges);
        let peers = peer_groups.find(|peers| peers.contains(&rank)).unwrap_or_default();
        let steps = ranges(&finding["steps"]);
        // Its work over its peers' in each of the finding's steps, by region, and in all other steps.
        let (mut during, mut otherwise) = (BTreeMap::<_, (Vec<f64>, i64)>::new(), Vec::new());
        for (&(region, phase), cells) in &self.cells.0 {
            let median_ns = self.cells.median(&peers, region, phase, Cell::work).most;
            let Some(cell) = cells.get(&rank).filter(|_| median_ns > 0) else { continue };
            let excess = cell.work_ns() as f64 / median_ns as f64 - 1.0;
            if steps.is_empty() || matches!(phase, Phase::Step(step) if steps.contains(&step)) {
                let (excesses, weight_ns) = during.entry(region).or_default();
                excesses.push(excess);
                *weight_ns += median_ns;
            } else if let Phase::Step(_) = phase {
                otherwise.push(excess);
            }
        }
        // The middle step leaves out its stalls.
        let middle = |mut all: Vec<f64>| {
            all.sort_by(f64::total_cmp);
            all.get(all.len() / 2).copied()
        };
        let regions = during.into_values().filter_map(|(all, ns)| Some((middle(all)?, ns as f64)));
        let regions: Vec<_> = regions.collect();
        let all_ns: f64 = regions.iter().map(|it| it.1).sum();
        let excess = regions.iter().map(|(excess, ns)| excess * ns).sum::<f64>() / all_ns;
        let slower: Vec<_> = regions.iter().filter(|it| it.0 >= excess / 3.0).collect();
        let was_faster = middle(otherwise).is_some_and(|before| before < excess / 2.0);
        let is_most = slower.iter().map(|it| it.1).sum::<f64>() >= 0.8 * all_ns;
        excess > 0.0 && is_most && (slower.len() >= 2 || was_faster)
    }
}
