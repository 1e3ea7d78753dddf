//! Draws, shares, and that cursors and leaps change no time.

use super::*;
use crate::digest::draw;
use crate::scenario::select::Selection;

fn end_ns(pattern: &Pattern, detours: &mut Detours, now_ns: i64, work_ns: i64) -> i64 {
    let sources = (std::slice::from_ref(pattern), std::slice::from_mut(detours), 0);
    finish(sources, 1, [Single(now_ns), Single(now_ns + work_ns)], 1).0
}

#[test]
fn draws_are_exponential() {
    let mut draws: Vec<f32> =
        (0..1_000_000).map(|at| exponential((at * STRIDE) as u32) * EXPONENTIAL_UNIT).collect();
    let pairs = draws.windows(2).map(|pair| f64::from((pair[0] - 1.) * (pair[1] - 1.)));
    assert!(pairs.sum::<f64>().abs() < 4e3, "neighbours are correlated");
    draws.sort_unstable_by(f32::total_cmp);
    for share in [0.001f64, 0.1, 0.5, 0.9, 0.999] {
        let seen = f64::from(draws[(share * 1e6) as usize]);
        let error = (share * (1. - share) / 1e6).sqrt();
        assert!((1. - (-seen).exp() - share).abs() < 4. * error, "{share}: {seen}");
    }
}

#[test]
fn draws_from_waits_are_the_logarithms_of_their_words() {
    let mut short = 0;
    for counter in (0..20_000_000u32).map(|at| at.wrapping_mul(STRIDE as u32)) {
        let word = (counter ^ (counter >> 16)).wrapping_mul(0x21f0_aaad);
        let word = (word ^ (word >> 15)).wrapping_mul(0x735a_2d97);
        let exact = -libm::log1p(-f64::from(word >> 1 | 1) / f64::from(1u32 << 31));
        let drawn = f64::from(redraw::exponential(counter));
        assert!((drawn / exact - 1.).abs() < 1e-6, "{drawn} for {exact}");
        short += u32::from(drawn < 0.02);
    }
    let expected = 2e7 * (1. - libm::exp(-0.02));
    assert!((f64::from(short) - expected).abs() < 4. * expected.sqrt(), "{short}");
}

#[test]
fn detours_take_their_share_of_the_time() {
    let periodic = Pattern::cycle(vec![(0, 1_000)], 50_000).unwrap();
    let cases = [
        (Pattern::random(0.02, 1_000), 0.02),
        (Pattern::random(0.5, 1_000), 0.5),
        (periodic, 0.02),
    ];
    for (pattern, share) in cases {
        let work_ns = 10_000_000_000;
        let took_ns = end_ns(&pattern, &mut Detours::new(Lanes::splat(7), 1), 0, work_ns);
        let seen = 1. - work_ns as f64 / took_ns as f64;
        assert!((seen / share - 1.).abs() < 0.01, "{pattern:?} took {seen}");
    }
}

#[test]
fn a_fresh_cursor_sees_the_detours_that_an_old_one_does() {
    let measured = Pattern::cycle(vec![(0, 700), (2_000, 50), (9_000, 1_000)], 10_000).unwrap();
    let new = || Detours::new(Lanes::splat(3), 1);
    let drawn = |key, turn| draw(key, turn) & i64::MAX;
    for pattern in [Pattern::random(0.3, 1_000), measured] {
        let (mut detours, mut now_ns) = (new(), 0);
        for turn in 0..20_000 {
            let work_ns = drawn(1, turn) % 3_000;
            let fresh = end_ns(&pattern, &mut new(), now_ns, work_ns);
            assert_eq!(end_ns(&pattern, &mut detours, now_ns, work_ns), fresh);
            now_ns = fresh + (drawn(2, turn) % 5).pow(9);
        }
    }
}

#[test]
fn a_cycles_closed_form_is_the_cursors_time_and_lies_within_its_bounds() {
    for seed in 0..2_000 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let (mut detours, mut at_ns) = (Vec::new(), 0);
        for _ in 0..rng.usize(1..5) {
            let (start_ns, ns) = (at_ns + rng.i64(0..4) * rng.i64(0..200), rng.i64(1..300));
            detours.push((start_ns, ns));
            at_ns = start_ns + ns;
        }
        let Ok(pattern) = Pattern::cycle(detours, at_ns.max(rng.i64(1_000..1_500))) else {
            continue;
        };
        let cycle = Pattern::only_cycle(std::slice::from_ref(&pattern)).unwrap();
        let Charges { first_ns, each_ns, every_ns } = cycle.charges();
        for _ in 0..500 {
            let mut cursor = Detours::new(Lanes::splat(rng.i64(..)), 1);
            let (now_ns, work_ns) = (rng.i64(0..5_000), rng.i64(0..4) * rng.i64(0..1_500));
            let took_ns = cycle.finish_ns(cursor.phase(0), now_ns, work_ns) - now_ns;
            assert_eq!(now_ns + took_ns, end_ns(&pattern, &mut cursor, now_ns, work_ns), "{seed}");
            let most_ns = work_ns + first_ns + work_ns / every_ns * each_ns;
            assert!((cycle.least_ns(work_ns)..=most_ns).contains(&took_ns), "{seed}");
        }
    }
}

/// When work ends, from the sources' detours taken one by one.
fn stepped_ns(patterns: &[Pattern], key: i64, mut now_ns: i64, mut work_ns: i64) -> i64 {
    let mut all =
        Vec::from_iter(patterns.iter().map(|it| each_detour(it, Lanes::splat(key)).peekable()));
    loop {
        let starts = all.iter_mut().map(|own| own.peek().unwrap().start).zip(0..);
        let first: usize = starts.min().unwrap().1;
        let detour = all[first].next().unwrap();
        if detour.start >= now_ns + work_ns {
            return now_ns + work_ns;
        }
        work_ns -= (detour.start - now_ns).max(0);
        now_ns = now_ns.max(detour.end);
    }
}

fn fine_patterns() -> [Pattern; 5] {
    let burst = (0..500).map(|at| (at * 300, at % 7 * 50)).collect();
    [
        Pattern::cycle(vec![(0, 1_000)], 2_001).unwrap(),
        Pattern::cycle(burst, 900_000).unwrap(),
        Pattern::random(0.5, 1_000),
        Pattern::random(0.9, 1_000),
        Pattern::random(0.02, 1_000),
    ]
}

#[test]
fn leaps_end_work_when_single_detours_do_however_it_is_cut() {
    let coarse =
        [Pattern::random(0.1, 3_000_000), Pattern::cycle(vec![(0, 70_000)], 5_000_000).unwrap()];
    for (key, fine) in (1..).zip(fine_patterns()) {
        for others in [&[], &coarse[..1], &coarse[..], &fine_patterns()[2..3]] {
            let patterns = [std::slice::from_ref(&fine), others].concat();
            let (begin_ns, work_ns) =
                (key * 777_777, 300_000_000 / if others.len() == 1 { 20 } else { 1 });
            let expected = stepped_ns(&patterns, key, begin_ns, work_ns);
            for pieces in [1, 3, 1_000] {
                let mut sources = vec![Detours::new(Lanes::splat(key), 1); patterns.len()];
                let end_ns = (0..pieces).fold(begin_ns, |now_ns, _| {
                    let work = [now_ns, now_ns + work_ns / pieces].map(Single);
                    finish((&patterns, &mut sources, 0), !0, work, 1).0
                });
                assert_eq!(
                    end_ns,
                    expected,
                    "pattern {key}, {} others, {pieces} pieces",
                    others.len()
                );
            }
        }
    }
}

/// The engine looks at whether to stop at least once in 8 cells or 128 detours, which counts its steps.
#[test]
fn an_hour_of_fine_noise_takes_few_steps_and_its_share() {
    for (pattern, share) in fine_patterns().into_iter().zip([1. / 2.001, 0.083, 0.5, 0.9, 0.02]) {
        let looks = std::rc::Rc::new(std::cell::Cell::new(0));
        let counted = looks.clone();
        stop::watch(move || counted.replace(counted.get() + 1) > 500_000);
        let work_ns = (3.6e12 * (1. - share)) as i64;
        let took_ns =
            stop::catch(|| end_ns(&pattern, &mut Detours::new(Lanes::splat(7), 1), 0, work_ns));
        let seen = 1. - work_ns as f64 / took_ns.expect("it took too many steps") as f64;
        assert!((seen / share - 1.).abs() < 0.003 && looks.get() > 0, "{seen} for {share}");
    }
}

/// The patterns as they are when all select the same work.
fn stacked(patterns: &[Pattern]) -> Vec<Pattern> {
    let mut patterns = patterns.to_vec();
    stack(&mut patterns, &[&Selection::default(); 3]);
    assert!(patterns.iter().all(Pattern::stacks));
    patterns
}

fn fine_mixes() -> impl Iterator<Item = Vec<Pattern>> {
    let coarse = Pattern::cycle(vec![(0, 700_000)], 50_000_000).unwrap();
    let of = move |[a, b]: [usize; 2]| {
        let mut own = vec![fine_patterns()[a].clone(), fine_patterns()[b].clone()];
        own.extend((a < b).then(|| coarse.clone()));
        own
    };
    [[0, 0], [0, 1], [1, 2], [2, 0], [3, 2], [4, 4], [0, 4]].into_iter().map(of)
}

fn mixed_end_ns(patterns: &[Pattern], begin_ns: i64, (pieces, work_ns): (i64, i64)) -> i64 {
    let mut sources = Vec::from_iter((0..3).map(|key| Detours::new(Lanes::splat(draw(9, key)), 1)));
    (0..pieces).fold(begin_ns, |now_ns, _| {
        let work = [now_ns, now_ns + work_ns / pieces].map(Single);
        finish((patterns, &mut sources[..patterns.len()], 0), !0, work, 1).0
    })
}

#[test]
fn stacked_sources_end_work_when_single_detours_do_however_it_is_cut() {
    for patterns in fine_mixes().map(|own| stacked(&own)) {
        let (begin_ns, work_ns) = (777_777, 30_000_000);
        let each = |(own, key)| each_detour(own, Lanes::splat(draw(9, key))).peekable();
        let mut all = Vec::from_iter(patterns.iter().zip(0..).map(each));
        let (mut end_ns, mut overs_ns) = (begin_ns + work_ns, [begin_ns; 3]);
        while let Some((detour, over_ns)) = (all.iter_mut().zip(&mut overs_ns))
            .find_map(|(own, over_ns)| Some((own.next_if(|it| it.start < end_ns)?, over_ns)))
        {
            end_ns += (detour.end - detour.start.max(*over_ns)).max(0);
            *over_ns = detour.end.max(*over_ns);
        }
        for pieces in [1, 3, 1_000] {
            assert_eq!(mixed_end_ns(&patterns, begin_ns, (pieces, work_ns)), end_ns, "{pieces}");
        }
    }
}

#[test]
fn an_hour_under_several_fine_sources_takes_few_steps_and_what_they_would_take_merged() {
    for (mix, patterns) in fine_mixes().enumerate() {
        let free: f64 = patterns.iter().map(|own| 1. - own.share()).product();
        let looks = std::cell::Cell::new(0);
        stop::watch(move || looks.replace(looks.get() + 1) > 1_000_000);
        let work_ns = (3.6e12 * free) as i64;
        let took_ns = stop::catch(|| mixed_end_ns(&stacked(&patterns), 0, (1, work_ns)));
        let seen = 1. - work_ns as f64 / took_ns.expect("it took too many steps") as f64;
        assert!((seen / (1. - free) - 1.).abs() < 0.003, "mix {mix}: {seen} for {}", 1. - free);
    }
}

#[test]
fn random_noise_scatters_over_long_work_as_a_poisson_process_does() {
    let pattern = Pattern::random(0.02, 1_000);
    for work_ns in [100_000_000, 2_000_000_000] {
        let added_ns = Vec::from_iter((0..1_000).map(|key| {
            let (mut detours, now_ns) = (Detours::new(Lanes::splat(draw(key, 0)), 1), 1 << 33);
            (end_ns(&pattern, &mut detours, now_ns, work_ns) - now_ns - work_ns) as f64
        }));
        let mean_ns = added_ns.iter().sum::<f64>() / 1e3;
        let variance = added_ns.iter().map(|ns| (ns - mean_ns).powi(2)).sum::<f64>() / 1e3;
        let ratio = (variance / (mean_ns * 1e3)).sqrt();
        assert!((0.88..1.12).contains(&ratio), "{ratio} over {work_ns} ns");
    }
}
