use ripplecast_trace::{CallSite, CommId, Counter, Doing, Need, OffCpu, Stride};

use super::*;

const MS: i64 = 1_000_000;
const END: Nanos = Nanos(1_000_000 * MS);
const WORLD: Counter = Counter::Collectives(CommId::WORLD);

/// A rank that has entered 5 collectives, and has never taken over 20 ms.
fn outside(lasted_ms: i64) -> RankReport {
    let (lasted, longest) = (Nanos(lasted_ms * MS), Nanos(20 * MS));
    let (longest_here, counts) = (Some(longest), vec![(WORLD, 5)]);
    RankReport { lasted, longest, longest_here, counts, ..RankReport::new(END) }
}

fn needing(needs: impl IntoIterator<Item = Need>) -> RankReport {
    RankReport { doing: Doing::InCall, needs: Vec::from_iter(needs), ..outside(10_000) }
}

fn message(from: u32, to: u32) -> Need {
    let (rank, counter) = (Some(RankId(from)), Counter::Sends(RankId(to), 0));
    Need { rank, counter, count: 1, is_certain: true, tag: Some(0) }
}

fn collective(count: u64) -> Need {
    Need { rank: None, counter: WORLD, count, is_certain: true, tag: None }
}

fn in_barrier() -> RankReport {
    RankReport { counts: vec![(WORLD, 6)], ..needing([collective(6)]) }
}

fn wildcard() -> RankReport {
    needing([Need { is_certain: false, ..collective(Need::WILDCARD) }])
}

fn finalized() -> RankReport {
    RankReport { doing: Doing::Finalized, at: END - Nanos(10_000 * MS), ..outside(0) }
}

fn asleep(report: RankReport) -> RankReport {
    RankReport { off_cpu: Some(OffCpu::Sleeping), ..report }
}

/// It began its step so long ago, and none has taken over 50 ms.
fn stepping(ms: i64, report: RankReport) -> RankReport {
    report.with_stride(Some(Stride { lasted: Nanos(ms * MS), longest: Nanos(50 * MS) }))
}

fn killed(reports: &[Option<RankReport>]) -> Verdict {
    judge(reports, Life::Ended)
}

fn running<const N: usize>(reports: [RankReport; N]) -> Verdict {
    let live = |it: RankReport| RankReport { next_by: Some(it.at + Nanos(10_000 * MS)), ..it };
    judge(&reports.map(live).map(Some), Life::Running)
}

fn hang(reports: impl IntoIterator<Item = RankReport>) -> Option<Hang> {
    killed(&Vec::from_iter(reports.into_iter().map(Some))).hang
}

/// The ranks that are named, and whether it is a deadlock.
fn named(reports: impl IntoIterator<Item = RankReport>) -> Option<(Vec<u32>, bool)> {
    hang(reports).map(|hang| (hang.ranks.iter().map(|rank| rank.0).collect(), hang.is_deadlock))
}

#[test]
fn a_pause_is_a_hang_only_if_it_is_long_and_has_no_precedent() {
    let before = |ms, report| RankReport { longest_here: Some(Nanos(ms * MS)), ..report };
    let job = |rank: RankReport| named([in_barrier(), in_barrier(), rank]);
    assert_eq!(job(outside(10_000)), Some((vec![2], false)));
    assert_eq!(job(outside(1_900)), None);
    assert_eq!(job(before(9_000, outside(10_000))), None);
    // A long start-up elsewhere is no precedent, unless the rank has never been here.
    let started_slowly = RankReport { longest: Nanos(60_000 * MS), ..outside(10_000) };
    assert_eq!(job(started_slowly.clone()), Some((vec![2], false)));
    assert_eq!(job(RankReport { longest_here: None, ..started_slowly }), None);
    let in_turn = [before(11_000, in_barrier()), before(11_000, in_barrier()), outside(10_000)];
    assert_eq!(named(in_turn), None);
}

#[test]
fn with_nobody_waiting_ranks_that_sleep_have_hung_and_those_that_compute_have_not() {
    assert_eq!(named([outside(10_000), outside(10_000)].map(asleep)), Some((vec![0, 1], false)));
    let verdict = killed(&[outside(10_000), outside(10_000)].map(Some));
    assert_eq!((verdict.hang, verdict.pause.map(|it| it.waits.ranks)), (None, Some(Vec::new())));
    let first_time = RankReport { longest_here: None, ..outside(10_000) };
    assert_eq!(named([first_time.clone(), first_time.clone()]), None);
    assert_eq!(named([outside(10_000), outside(5)]), None);
    assert_eq!(named([finalized(), first_time]), Some((vec![1], false)));
    assert_eq!(killed(&[Some(finalized()), None]), Verdict::default());
}

#[test]
fn a_message_that_was_posted_is_not_waited_for() {
    let has_sent =
        RankReport { counts: vec![(Counter::Sends(RankId(0), 0), 1)], ..needing([message(0, 1)]) };
    let waits_for_both = needing([message(1, 0), message(2, 0)]);
    assert_eq!(named([waits_for_both.clone(), has_sent, outside(10_000)]), Some((vec![2], false)));
    let has_not = needing([message(0, 1)]);
    assert_eq!(named([waits_for_both, has_not, outside(10_000)]), Some((vec![0, 1, 2], true)));
}

#[test]
fn a_send_that_may_have_left_makes_no_cycle() {
    let send =
        Need { counter: Counter::Receives(RankId(0), 0), is_certain: false, ..message(1, 0) };
    let job = [needing([send, message(2, 0)]), needing([message(0, 1)]), outside(10_000)];
    assert_eq!(named(job), Some((vec![2], false)));
}

#[test]
fn nor_does_a_need_that_a_partners_counts_cannot_rule_out() {
    let job = |need, partner| named([needing([need, message(2, 0)]), partner, outside(10_000)]);
    let (partner, counter) = (needing([message(0, 1)]), Counter::Receives(RankId(0), 0));
    let master = RankReport { omits_counts: true, ..partner.clone() };
    assert_eq!(job(message(1, 0), master), Some((vec![2], false)));
    let listener = RankReport { has_wildcards: true, ..partner };
    assert_eq!(job(Need { counter, ..message(1, 0) }, listener), Some((vec![2], false)));
}

#[test]
fn a_rank_that_died_just_before_the_rest_is_told_and_is_no_hang() {
    let verdict = |ms| {
        let crashed = RankReport { at: END - Nanos(ms * MS), ..outside(5) };
        let verdict =
            killed(&[Some(RankReport { lasted: Nanos(ms * MS), ..in_barrier() }), Some(crashed)]);
        (verdict.died_first.is_some(), verdict.hang.is_some())
    };
    assert_eq!([10, 1_000, 3_000].map(verdict), [(false, false), (true, false), (false, true)]);
}

#[test]
fn a_wildcard_waits_in_vain_only_if_no_rank_can_send() {
    let job = |last| named([wildcard(), needing([message(0, 1)]), finalized(), last]);
    assert_eq!(job(outside(5)), None);
    assert_eq!(job(outside(10_000)), Some((vec![3], false)));
    assert_eq!(
        job(RankReport { at: END - Nanos(9_000 * MS), ..outside(5) }),
        Some((vec![3], false))
    );
    assert_eq!(named([wildcard(), needing([message(0, 1)])]), Some((vec![0], true)));
    assert_eq!(named([in_barrier(), wildcard(), in_barrier()]), Some((vec![1], true)));
}

#[test]
fn a_farms_hang_is_not_charged_to_workers_that_may_have_been_dismissed() {
    let on_line = |line| {
        let call_path = vec![CallSite { function: "main".into(), file: None, line: Some(line) }];
        asleep(RankReport { call_path, ..outside(10_000) })
    };
    let farm = |last| named([wildcard(), finalized(), on_line(16), last]).unwrap().0;
    assert!(farm(on_line(19)).is_empty());
    assert_eq!(farm(finalized()), [2]);
    assert_eq!(farm(on_line(16)), [2, 3]);
    assert_eq!(farm(RankReport { off_cpu: Some(OffCpu::Stopped), ..on_line(19) }), [3]);
}

#[test]
fn a_rank_that_works_between_polls_is_no_deadlock() {
    let polls = RankReport { doing: Doing::Polling, may_work: true, ..wildcard() };
    assert_eq!(named([in_barrier(), polls.clone()]), Some((vec![1], false)));
    let as_ever = RankReport { longest_here: Some(Nanos(12_000 * MS)), ..polls };
    assert_eq!(named([in_barrier(), as_ever]), None);
}

#[test]
fn a_rank_that_was_killed_while_it_waited_is_not_the_cause() {
    let killed = RankReport { at: END - Nanos(5_000 * MS), ..in_barrier() };
    assert_eq!(named([killed, in_barrier(), outside(10_000)]), Some((vec![2], false)));
}

#[test]
fn a_rank_without_reports_is_named_only_if_no_other_is() {
    let ranks = |last| Some(killed(&[Some(in_barrier()), None, Some(last)]).hang?.ranks);
    assert_eq!(ranks(in_barrier()), Some(vec![RankId(1)]));
    assert_eq!(ranks(outside(10_000)), Some(vec![RankId(2)]));
}

#[test]
fn ranks_in_a_file_call_that_all_have_entered_are_named_themselves() {
    let writes = RankReport { call: "MPI_File_write_all".into(), ..in_barrier() };
    assert_eq!(named([writes.clone(), writes.clone()]), Some((vec![0, 1], false)));
    let on_disk = RankReport { off_cpu: Some(OffCpu::Io), ..writes.clone() };
    assert_eq!(named([writes, on_disk]), Some((vec![1], false)));
}

#[test]
fn long_chains_cycles_and_collectives_of_65536_ranks_are_followed_whole() {
    const RANKS: u32 = 1 << 16;
    let job = |of: &dyn Fn(u32) -> RankReport, stuck| {
        hang((0..RANKS).map(|rank| if Some(rank) == stuck { outside(10_000) } else { of(rank) }))
            .unwrap()
    };
    let summary = |it: Hang| (it.ranks.len() as u32, it.waiting, it.links, it.is_deadlock);
    let ring = |rank| needing([message((rank + 1) % RANKS, rank)]);
    assert_eq!(summary(job(&ring, Some(417))), (1, RANKS - 1, RANKS - 1, false));
    assert_eq!(summary(job(&ring, None)), (RANKS, 0, RANKS, true));
    assert_eq!(summary(job(&|_| in_barrier(), Some(417))), (1, RANKS - 1, 1, false));
    assert_eq!(summary(job(&|_| wildcard(), None)), (RANKS, 0, 2, true));
    // Each rank is one collective further than the one before.
    let wave = |rank: u32| {
        let number = 6 + u64::from(rank);
        RankReport { counts: vec![(WORLD, number)], ..needing([collective(number)]) }
    };
    assert_eq!(job(&wave, Some(0)).ranks, [RankId(0)]);
}

#[test]
fn any_reports_give_a_verdict_that_names_their_ranks() {
    let mut seed = 7u64;
    let mut draw = |below: u64| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) % below
    };
    let times = [0, 600 * MS, 3_000 * MS, 9_000 * MS, i64::MAX, i64::MIN].map(Nanos);
    let mut hangs = 0;
    for _ in 0..20_000 {
        let ranks = 1 + draw(5);
        let mut report = |_| {
            let (needs, mut time) = (draw(3), || times[draw(6) as usize]);
            let (at, lasted, next_by) =
                (time().max(END), time(), Some(time()).filter(|it| it.0 > MS));
            let needs = Vec::from_iter((0..needs).map(|_| Need {
                rank: Some(RankId(draw(ranks + 2) as u32)).filter(|it| u64::from(it.0) <= ranks),
                count: [1, 2, Need::WILDCARD][draw(3) as usize],
                is_certain: draw(2) == 0,
                ..collective(0)
            }));
            let doing =
                [Doing::OutsideMpi, Doing::InCall, Doing::InCall, Doing::Polling, Doing::Finalized];
            let entered = ripplecast_trace::Entered {
                comm: CommId::WORLD,
                number: 1,
                root: Some(RankId(draw(2) as u32)),
            };
            let (doing, entered) =
                (doing[draw(5) as usize], Some(entered).filter(|_| draw(3) == 0));
            let (counts, may_work) = (vec![(WORLD, draw(3))], draw(4) == 0);
            let report = RankReport {
                at,
                lasted,
                next_by,
                doing,
                needs,
                entered,
                counts,
                may_work,
                ..outside(0)
            };
            Some(report).filter(|_| draw(8) > 0)
        };
        let reports = Vec::from_iter((0..ranks).map(&mut report));
        let Some(hang) = killed(&reports).hang else { continue };
        hangs += 1;
        assert!(
            hang.ranks.is_sorted_by(|a, b| a < b)
                && hang.ranks.len() + hang.waiting as usize <= reports.len()
        );
        assert!(
            hang.chain.windows(2).all(|pair| pair[0].waits_for == pair[1].place.rank),
            "{hang:?}"
        );
        assert!(
            hang.chain.last().is_none_or(|last| last.waits_for == hang.places[0].rank),
            "{hang:?}"
        );
        assert!(!hang.is_deadlock || hang.chain[0].place.rank == hang.places[0].rank, "{hang:?}");
    }
    assert!(hangs > 2_000, "{hangs}");
}

#[test]
fn a_rank_that_keeps_making_calls_while_others_wait_for_it_is_no_hang_and_is_noted() {
    let verdict = killed(&[in_barrier(), in_barrier(), outside(50)].map(Some));
    assert!(verdict.hang.is_none() && verdict.pause.unwrap().waits.text.contains("for rank 2"));
}

#[test]
fn ranks_that_all_block_at_a_new_place_are_stuck_and_stay_so_once_killed() {
    let after_slow_start =
        |ms| asleep(RankReport { longest_here: None, longest: Nanos(600_000 * MS), ..outside(ms) });
    let early = running([20_000; 2].map(after_slow_start));
    assert!(early.hang.is_none() && !early.pause.unwrap().is_usual);
    let late = [36_000; 2].map(after_slow_start);
    assert_eq!(running(late.clone()).hang.unwrap().ranks.len(), 2);
    assert_eq!(named(late), Some((vec![0, 1], false)));
}

#[test]
fn a_job_that_makes_calls_and_no_steps_pauses_for_as_long() {
    let job = |ms| running([outside(1), outside(1)].map(|it| stepping(ms, it)));
    assert_eq!(job(40).pause, None);
    let Pause { waits, is_usual } = job(60_000).pause.unwrap();
    assert_eq!((waits.for_ns, waits.places.len(), is_usual), (Nanos(60_000 * MS), 2, false));
}

#[test]
fn a_monitor_does_not_hide_that_the_steps_have_stopped() {
    let [waiter, culprit] = [needing([message(1, 0)]), outside(10_000)];
    assert!(running([waiter.clone(), culprit.clone(), outside(1)]).is_partial);
    let marked = running([stepping(10_000, waiter), stepping(10_000, culprit), outside(1)]);
    assert_eq!(marked.hang.unwrap().ranks, [RankId(1)]);
}

#[test]
fn a_proven_hang_of_half_the_job_is_stuck_whatever_the_rest_does() {
    let [a, b] = [message(1, 0), message(0, 1)].map(|it| needing([it]));
    let job = [a.clone(), b.clone(), outside(1)];
    assert!(running(job.clone()).hang.unwrap().is_deadlock);
    assert!(running(job.map(|it| stepping(it.lasted.0 / MS, it))).hang.unwrap().is_deadlock);
    assert_eq!(running([a.clone(), finalized(), outside(1)]).hang.unwrap().ranks, [RankId(1)]);
    let polls = RankReport { doing: Doing::Polling, ..b.clone() };
    assert_eq!(running([a.clone(), polls, outside(1)]).hang, None);
    let most_go_on = running([a, b, outside(1), outside(1), outside(1)]);
    assert!(most_go_on.is_partial && most_go_on.pause.unwrap().waits.is_deadlock);
}

#[test]
fn a_moving_phase_without_marks_is_not_stuck_beside_a_servers_long_write() {
    for call_ms in [1, 4_000] {
        let sums = RankReport { longest_here: Some(Nanos(call_ms * MS)), ..outside(call_ms) };
        let model = stepping(45_000, sums);
        let verdict = running([needing([message(1, 0)]), outside(10_000), model.clone(), model]);
        assert!(verdict.hang.is_none() && verdict.is_partial, "{verdict:?}");
    }
}

#[test]
fn ranks_whose_partners_are_unknown_are_shown_and_nobody_is_blamed() {
    for bystander in [finalized(), asleep(outside(10_000))] {
        let hang = hang([needing([]), needing([Need::UNKNOWN]), bystander]).unwrap();
        assert!(hang.ranks.is_empty() && hang.places[0].rank == RankId(0), "{hang:?}");
    }
}

#[test]
fn a_wait_for_any_of_several_ranks_is_a_proven_deadlock_if_all_of_them_are_in_it() {
    let own = Counter::Collectives(CommId(7));
    let member =
        |count, it: RankReport| RankReport { counts: vec![(WORLD, 5), (own, count)], ..it };
    let broadcast = Need { counter: own, is_certain: false, tag: Some(3), ..collective(2) };
    let (stray, [a, b]) =
        (member(2, needing([broadcast])), [1, 2].map(|to| member(1, needing([message(0, to)]))));
    assert!(running([stray.clone(), a.clone(), b.clone(), outside(1)]).hang.unwrap().is_deadlock);
    let polls = RankReport { doing: Doing::Polling, ..b };
    assert_eq!(running([stray, a, polls, outside(1)]).hang, None);
}

#[test]
fn a_job_without_marks_pauses_in_part_if_most_ranks_keep_one_waiting() {
    let verdict = running([outside(1), outside(1), in_barrier()]);
    assert!(verdict.is_partial && verdict.hang.is_none());
    assert_eq!(verdict.pause.unwrap().waits.for_ns, Nanos(10_000 * MS));
    let idle_server = RankReport { longest_here: None, ..in_barrier() };
    assert_eq!(running([outside(1), outside(1), idle_server]).pause, None);
}

#[test]
fn a_usual_pause_is_partial_only_if_some_rank_goes_on() {
    let as_before = |report| RankReport { longest_here: Some(Nanos(9_000 * MS)), ..report };
    let [waiter, writer] = [needing([message(1, 0)]), asleep(outside(10_000))].map(as_before);
    let whole = running([waiter.clone(), writer.clone()]);
    assert!(!whole.is_partial && whole.pause.is_some_and(|pause| pause.is_usual));
    let part = running([waiter, writer, outside(1)]);
    assert!(part.is_partial && part.pause.unwrap().waits.text.contains("Rank 2 is not held up"));
}
