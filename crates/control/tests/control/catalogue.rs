//! The rules of the queue and of ownership.

use ripplecast_common::{ApiError, ErrorKind, RunId, RunState, TraceId, TraceState};
use ripplecast_control::*;
use ripplecast_net::memory::Dice;
use ripplecast_trace::ServerId;

use crate::world::{create, seal};

pub const TRACE: TraceId = TraceId(1);
pub const LARGE: Needs = Needs { events: 1 << 40, memory_bytes: 0, disk_bytes: 0 };

pub fn apply(catalogue: &mut Catalogue, command: Command) -> Result<Outcome, ApiError> {
    catalogue.apply(&Change { unix_ms: 0, command })
}

pub fn user(name: &str) -> Caller {
    Caller::new(name, Role::User)
}

/// One server with 1,000 bytes of memory and of disk, and one trace that is ready.
pub fn catalogue() -> Catalogue {
    let mut catalogue = Catalogue::default();
    let profile = Profile { id: ServerId(1), cores: 1, memory_bytes: 1000, ..Profile::default() };
    for command in [Command::Join { profile, free_disk_bytes: 1000 }, create("t"), seal(TRACE)] {
        apply(&mut catalogue, command).unwrap();
    }
    finish(&mut catalogue, JobId::Build(TRACE));
    catalogue
}

pub fn finish(catalogue: &mut Catalogue, job: JobId) {
    let fence = catalogue.jobs[&job].fence();
    apply(catalogue, Command::End { fence, ending: Ok(Finished::default()) }).unwrap();
}

pub fn submit(
    catalogue: &mut Catalogue,
    name: &str,
    submission: Submission,
) -> Result<RunId, ApiError> {
    apply(catalogue, Command::Submit { by: user(name), trace: TRACE, submission }).map(Outcome::run)
}

pub fn fresh(needs: Needs) -> Submission {
    Submission { fresh: true, needs, ..Submission::default() }
}

#[test]
fn a_build_is_led_by_a_server_with_the_memory_for_its_ranks_however_new_that_is() {
    let mut catalogue = Catalogue::default();
    for (id, memory_bytes) in [(1, 256 << 20), (2, 256 << 20), (3, 2 << 30)] {
        let (machine, address) = (id.to_string(), id.to_string());
        let profile =
            Profile { id: ServerId(id), machine, address, memory_bytes, ..Profile::default() };
        catalogue
            .apply(&Change { unix_ms: id, command: Command::Join { profile, free_disk_bytes: 0 } })
            .unwrap();
    }
    let header = ripplecast_trace::TraceHeader { ranks: 140_000, ..Default::default() };
    let create = Command::CreateTrace { by: Caller::admin(), name: "wide".into(), header };
    let trace = apply(&mut catalogue, create).unwrap().trace();
    apply(&mut catalogue, seal(trace)).unwrap();
    assert_eq!(catalogue.jobs[&JobId::Build(trace)].leader, Some(ServerId(3)));
}

#[test]
fn runs_whose_data_is_away_hold_no_slot_until_their_leaders_queue_them_again() {
    let mut catalogue = catalogue();
    let end = |catalogue: &mut Catalogue, run, error| {
        let fence = catalogue.jobs[&JobId::Run(run)].fence();
        apply(catalogue, Command::End { fence, ending: Err(error) }).unwrap();
        assert!(catalogue.is_superseded(fence));
    };
    let runs = ["ana", "ana", "bo"].map(|name| submit(&mut catalogue, name, fresh(LARGE)).unwrap());
    let holds_a_slot = |catalogue: &Catalogue| {
        runs.map(|run| catalogue.jobs.get(&JobId::Run(run)).is_some_and(|job| job.admitted))
    };
    assert_eq!(holds_a_slot(&catalogue), [true, true, false]);

    for run in &runs[..2] {
        end(&mut catalogue, *run, ApiError::unavailable("away").for_lack_of_data());
    }
    assert_eq!(holds_a_slot(&catalogue), [false, false, true]);

    end(&mut catalogue, runs[0], ApiError::unavailable("worth another try"));
    assert_eq!(holds_a_slot(&catalogue), [true, false, true]);
    end(&mut catalogue, runs[0], ApiError::internal("lost").for_lack_of_data());
    assert_eq!(catalogue.run(runs[0]).unwrap().state, RunState::Failed);
}

#[test]
fn users_take_turns_and_a_small_run_does_not_wait() {
    let mut catalogue = catalogue();
    for name in ["ana", "ana", "ana", "ana", "ana", "bo", "bo", "cy"] {
        submit(&mut catalogue, name, fresh(LARGE)).unwrap();
    }
    let small = submit(&mut catalogue, "ana", fresh(Needs::default())).unwrap();
    assert_eq!(catalogue.run(small).unwrap().state, RunState::Running);
    let queue = catalogue.queue();
    let owners: Vec<_> = queue.iter().map(|waiting| waiting.job.owner.as_str()).collect();
    assert_eq!(owners, ["bo", "cy", "bo", "ana", "ana", "ana"]);
    assert_eq!((queue[0].position, queue[5].position), (1, 6));
    assert_eq!(queue[0].reason, Reason::Slots { small: false, running: 2 });

    finish(&mut catalogue, JobId::Run(RunId(1)));
    assert_eq!(catalogue.run(RunId(6)).unwrap().state, RunState::Running);
}

#[test]
fn a_waiting_job_names_no_job_of_another_trace() {
    let mut catalogue = catalogue();
    (0..4).for_each(|_| _ = submit(&mut catalogue, "ana", fresh(LARGE)).unwrap());
    (0..3).for_each(|at| import(&mut catalogue, "bo", format!("other-{at}"), LARGE));
    let words = Vec::from_iter(catalogue.queue().iter().map(|it| catalogue.explain_wait(it)));
    let names_one = |words: &String| words.contains("run-") || words.contains("build-");
    assert!(words.iter().any(|it| it.contains("another trace")), "{words:?}");
    assert!(words.iter().filter(|it| names_one(it)).all(|it| it.ends_with("run-3")), "{words:?}");
}

fn import(catalogue: &mut Catalogue, owner: &str, name: String, needs: Needs) {
    let (by, header, seal) = (user(owner), Default::default(), Default::default());
    let trace = apply(catalogue, Command::CreateTrace { by, name, header }).unwrap().trace();
    let by = user(owner);
    apply(catalogue, Command::SealTrace { by, trace, seal, stored_bytes: 0, needs }).unwrap();
}

fn starts_at_once(catalogue: &mut Catalogue, name: &str, needs: Needs) -> bool {
    let run = submit(catalogue, name, fresh(needs)).unwrap();
    catalogue.run(run).unwrap().state == RunState::Running
}

#[test]
fn a_quick_run_starts_beside_the_imports_of_one_user_or_of_many() {
    for (users, events, memory_bytes) in
        [(1, 12_000_000, 0), (64, 12_000_000, 0), (64, 12_000_000, 250), (1, 40_000_000_000, 250)]
    {
        let (mut catalogue, needs) = (catalogue(), Needs { events, memory_bytes, disk_bytes: 0 });
        for at in 0..64 {
            import(&mut catalogue, &format!("user{}", at % users), format!("import{at}"), needs);
        }
        let what_if = Needs { memory_bytes: 50, ..needs };
        assert!(starts_at_once(&mut catalogue, "user0", what_if), "{users} users, {needs:?}");
    }
}

#[test]
fn quick_runs_take_no_memory_that_a_build_waits_for() {
    let mut catalogue = catalogue();
    let needs = |events, memory_bytes| Needs { events, memory_bytes, disk_bytes: 0 };
    import(&mut catalogue, "ana", "first".into(), needs(12_000_000, 400));
    import(&mut catalogue, "ana", "second".into(), needs(12_000_000, 700));
    let starts = [(); 2].map(|()| starts_at_once(&mut catalogue, "ana", needs(0, 200)));
    assert_eq!(starts, [true, false]);
}

#[test]
fn the_snapshots_of_all_watched_jobs_leave_users_all_their_slots() {
    let mut catalogue = catalogue();
    for at in 0..200 {
        let (by, name) = (|| user(&format!("user{at}")), format!("job{at}"));
        let create = Command::CreateTrace { by: by(), name, header: Default::default() };
        let source = apply(&mut catalogue, create).unwrap().trace();
        let order = SnapshotOrder { source, name: None, temporary: true, key: None };
        let snapshot = apply(&mut catalogue, Command::BeginSnapshot { by: by(), order });
        apply(&mut catalogue, seal(snapshot.unwrap().trace())).unwrap();
    }
    let needs = catalogue.queue()[0].job.needs;
    let starts = [(); 9].map(|()| starts_at_once(&mut catalogue, "user7", needs));
    assert_eq!(starts.iter().position(|starts| !starts), Some(8));
}

#[test]
fn a_run_and_a_build_wait_for_disk_space() {
    let mut catalogue = catalogue();
    let run = submit(&mut catalogue, "ana", fresh(Needs::default())).unwrap();
    let other = apply(&mut catalogue, create("other")).unwrap().trace();
    apply(&mut catalogue, seal(other)).unwrap();
    for job in [JobId::Run(run), JobId::Build(other)].repeat(50) {
        if let Some(fence) = catalogue.jobs.get(&job).map(|job| job.fence()) {
            let ending = Err(ApiError::new(ErrorKind::Full, "the disk is full"));
            apply(&mut catalogue, Command::End { fence, ending }).unwrap();
        }
    }
    assert_eq!(catalogue.run(run).unwrap().state, RunState::Running);
    assert_eq!(catalogue.traces[&other].state, TraceState::Building);

    finish(&mut catalogue, JobId::Build(other));
    let trace = &catalogue.traces[&other];
    assert_eq!((trace.state, &trace.error), (TraceState::Ready, &None));
}

#[test]
fn jobs_that_found_no_room_take_turns_behind_those_that_fit() {
    fn find_no_room(catalogue: &mut Catalogue, job: JobId) {
        let fence = catalogue.jobs[&job].fence();
        let ending = Err(ApiError::new(ErrorKind::Full, "the disk is full"));
        apply(catalogue, Command::End { fence, ending }).unwrap();
    }
    let going = |catalogue: &Catalogue| {
        Vec::from_iter(catalogue.jobs.values().filter(|job| job.admitted).map(|job| job.id))
    };
    let disk = |disk_bytes| Needs { disk_bytes, ..Needs::default() };
    let mut catalogue = catalogue();
    let big = apply(&mut catalogue, create("big")).unwrap().trace();
    let mut sealing = seal(big);
    let Command::SealTrace { needs, .. } = &mut sealing else { panic!("it is a seal") };
    *needs = disk(5000);
    apply(&mut catalogue, sealing).unwrap();
    let build = JobId::Build(big);
    let small = |catalogue: &mut Catalogue| submit(catalogue, "bo", fresh(disk(1))).unwrap();
    let first = small(&mut catalogue);
    assert_eq!(going(&catalogue), [build]);

    find_no_room(&mut catalogue, build);
    let second = small(&mut catalogue);
    assert_eq!(going(&catalogue), [first, second].map(JobId::Run));
    finish(&mut catalogue, JobId::Run(second));
    for _ in 0..20 {
        find_no_room(&mut catalogue, JobId::Run(first));
        assert_eq!(going(&catalogue), [build]);
        assert_eq!(catalogue.run(first).unwrap().state, RunState::Queued);
        find_no_room(&mut catalogue, build);
        assert_eq!(going(&catalogue), [JobId::Run(first)]);
    }
    finish(&mut catalogue, JobId::Run(first));
    finish(&mut catalogue, build);
    assert_eq!(catalogue.traces[&big].state, TraceState::Ready);
}

#[test]
fn a_run_that_found_no_room_gets_its_turn_in_a_queue_that_never_empties() {
    let disk = |disk_bytes| fresh(Needs { disk_bytes, ..Needs::default() });
    let mut catalogue = catalogue();
    let hopeless = JobId::Run(submit(&mut catalogue, "ana", disk(1000)).unwrap());
    let unlucky = submit(&mut catalogue, "bo", disk(1)).unwrap();
    for job in [hopeless, JobId::Run(unlucky)] {
        let (fence, full) = (catalogue.jobs[&job].fence(), ApiError::new(ErrorKind::Full, "full"));
        apply(&mut catalogue, Command::End { fence, ending: Err(full) }).unwrap();
    }
    (0..20).for_each(|_| _ = submit(&mut catalogue, "bo", disk(1)).unwrap());
    let mut ended = 0;
    while catalogue.run(unlucky).unwrap().state != RunState::Published {
        submit(&mut catalogue, "bo", disk(1)).unwrap();
        let job = catalogue.jobs.values().find(|job| job.admitted).unwrap().clone();
        if job.id == hopeless {
            let ending = Err(ApiError::new(ErrorKind::Full, "full"));
            apply(&mut catalogue, Command::End { fence: job.fence(), ending }).unwrap();
        } else {
            finish(&mut catalogue, job.id);
        }
        ended += 1;
        assert!(ended < 20, "later runs keep passing it");
    }
}

#[test]
fn users_still_take_turns_after_a_job_was_sent_back() {
    let mut catalogue = catalogue();
    let unlucky = submit(&mut catalogue, "cy", fresh(LARGE)).unwrap();
    (0..20).for_each(|_| _ = submit(&mut catalogue, "ana", fresh(LARGE)).unwrap());
    let fence = catalogue.jobs[&JobId::Run(unlucky)].fence();
    let ending = Err(ApiError::new(ErrorKind::Full, "full"));
    apply(&mut catalogue, Command::End { fence, ending }).unwrap();
    let late = submit(&mut catalogue, "bo", fresh(LARGE)).unwrap();
    assert_eq!(catalogue.queue()[0].job.id, JobId::Run(late));
}

#[test]
fn runs_that_keep_failing_for_one_cause_give_up_their_slots() {
    let mut catalogue = catalogue();
    let [stuck @ .., sound] =
        [(); 9].map(|()| submit(&mut catalogue, "ana", fresh(Needs::default())).unwrap());
    for attempt in 1..=8 {
        assert_eq!(catalogue.run(sound).unwrap().state, RunState::Queued, "after {attempt}");
        let fence = catalogue.jobs[&JobId::Run(stuck[0])].fence();
        let ending = Err(ApiError::unavailable("no server with enough memory is up"));
        apply(&mut catalogue, Command::End { fence, ending }).unwrap();
    }
    assert_eq!(catalogue.run(sound).unwrap().state, RunState::Running);
    finish(&mut catalogue, JobId::Run(sound));
    assert_eq!(catalogue.run(stuck[0]).unwrap().state, RunState::Running);
}

#[test]
fn memory_is_reserved_and_refusals_give_their_numbers() {
    let mut catalogue = catalogue();
    let needs = Needs { memory_bytes: 600, ..Needs::default() };
    let [first, second] = [(); 2].map(|()| submit(&mut catalogue, "ana", fresh(needs)).unwrap());
    let reason = Reason::Memory { reserved_bytes: 600, limit_bytes: 1000, request_bytes: 600 };
    assert_eq!(catalogue.queue()[0].reason, reason);

    let refusal = |error: ApiError| error.refusal.map(|r| (r.usage, r.limit, r.request));
    let too_big = fresh(Needs { disk_bytes: 1001, ..needs });
    assert_eq!(refusal(submit(&mut catalogue, "ana", too_big).unwrap_err()), Some((0, 1000, 1001)));
    let full = std::iter::repeat_with(|| submit(&mut catalogue, "ana", fresh(needs)))
        .find_map(Result::err);
    assert_eq!(
        refusal(full.unwrap()),
        Some((MAX_QUEUED_RUNS_PER_USER, MAX_QUEUED_RUNS_PER_USER, 1))
    );
    submit(&mut catalogue, "bo", fresh(LARGE)).unwrap();

    apply(&mut catalogue, Command::CancelRun { by: user("ana"), run: first }).unwrap();
    assert_eq!(catalogue.run(second).unwrap().state, RunState::Running);
}

#[test]
fn an_import_takes_no_place_from_its_owner_s_runs() {
    let mut catalogue = catalogue();
    let other = apply(&mut catalogue, create("other")).unwrap().trace();
    apply(&mut catalogue, seal(other)).unwrap();
    let owner = catalogue.traces[&other].owner.clone();
    while submit(&mut catalogue, &owner, fresh(LARGE)).is_ok() {}

    let fence = catalogue.jobs[&JobId::Build(other)].fence();
    let ending = Ok(Finished { then: Some(fresh(LARGE)), ..Finished::default() });
    apply(&mut catalogue, Command::End { fence, ending }).unwrap();
    // The first starts beside the runs, and the second is queued.
    for name in ["third", "fourth"] {
        import(&mut catalogue, &owner, name.into(), LARGE);
    }

    assert_eq!(catalogue.queue().len() as u64, MAX_QUEUED_RUNS_PER_USER + 2);
    let refusal = submit(&mut catalogue, &owner, fresh(LARGE)).unwrap_err().refusal.unwrap();
    assert_eq!(refusal.usage, MAX_QUEUED_RUNS_PER_USER);
}

#[test]
fn a_retry_makes_one_run_and_an_identical_run_is_reused() {
    let mut catalogue = catalogue();
    let keyed = Submission { key: Some("k".into()), ..fresh(LARGE) };
    let run = submit(&mut catalogue, "ana", keyed.clone()).unwrap();
    assert_eq!(submit(&mut catalogue, "ana", keyed.clone()), Ok(run));
    let other = Submission { identity: "other".into(), ..keyed };
    assert_eq!(submit(&mut catalogue, "ana", other).unwrap_err().kind, ErrorKind::Conflict);

    finish(&mut catalogue, JobId::Run(run));
    assert_eq!(submit(&mut catalogue, "bo", Submission::default()), Ok(run));
    assert_ne!(submit(&mut catalogue, "bo", fresh(LARGE)), Ok(run));
}

#[test]
fn a_retry_that_arrives_after_its_run_was_deleted_makes_no_run() {
    let mut catalogue = catalogue();
    let keyed = Submission { key: Some("k".into()), ..fresh(LARGE) };
    let run = submit(&mut catalogue, "ana", keyed.clone()).unwrap();
    apply(&mut catalogue, Command::DeleteRun { by: user("ana"), run }).unwrap();
    let runs = catalogue.runs.clone();
    assert_eq!(submit(&mut catalogue, "ana", keyed.clone()).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(catalogue.runs, runs);
    submit(&mut catalogue, "bo", keyed).unwrap();
}

#[test]
fn only_an_owner_or_an_admin_removes() {
    let mut catalogue = catalogue();
    let run = submit(&mut catalogue, "ana", fresh(LARGE)).unwrap();
    let uploader = Caller { role: Role::Upload { trace: "u".into() }, ..user("ana") };
    let header = Default::default();
    for command in [
        Command::CancelRun { by: user("bo"), run },
        Command::DeleteRun { by: uploader.clone(), run },
        Command::DeleteTrace { by: user("ana"), trace: TRACE },
        Command::CreateTrace { by: uploader.clone(), name: "v".into(), header },
        Command::AddToken { by: user("bo"), hash: [0; 32], grant: uploader },
        Command::AddToken { by: user("bo"), hash: [0; 32], grant: user("bo") },
    ] {
        assert_eq!(apply(&mut catalogue, command).unwrap_err().kind, ErrorKind::Forbidden);
    }
    let fence = catalogue.jobs[&JobId::Run(run)].fence();
    apply(&mut catalogue, Command::DeleteTrace { by: Caller::admin(), trace: TRACE }).unwrap();
    assert!(catalogue.run_is_deleted(run) && catalogue.is_superseded(fence));
    assert!(!catalogue.run_is_deleted(RunId(run.0 + 1)));
}

#[test]
fn damaged_commands_are_refused_or_applied_without_a_panic() {
    let (dice, mut catalogue, mut applied) = (Dice::new(3), catalogue(), 0);
    let (fence, server) = (Fence { job: JobId::Run(RunId(1)), attempt: 1 }, ServerId(1));
    let samples = [
        Command::Submit { by: user("a"), trace: TRACE, submission: fresh(LARGE) },
        Command::End { fence, ending: Ok(Finished::default()) },
        Command::Join { profile: Profile::default(), free_disk_bytes: u64::MAX },
        Command::SetAlive { server, boot: 0, alive: false },
        Command::Drain { by: Caller::admin(), server, draining: true },
        Command::DeleteRun { by: Caller::admin(), run: RunId(2) },
        seal(TRACE),
    ];
    for round in 0..10_000 {
        let mut bytes = postcard::to_stdvec(&samples[round % samples.len()]).unwrap();
        let at = dice.below(bytes.len() as u64) as usize;
        bytes[at] = dice.roll() as u8 >> dice.below(8);
        if let Ok(command) = postcard::from_bytes(&bytes) {
            applied += u32::from(apply(&mut catalogue, command).is_ok());
        }
        assert!(
            catalogue.jobs.values().filter_map(|job| job.leader).all(|id| catalogue.is_alive(id))
        );
    }
    assert!(applied > 100);
}

#[test]
fn a_key_that_was_given_an_existing_run_stays_with_that_run() {
    let mut catalogue = catalogue();
    let run = submit(&mut catalogue, "ana", Submission::default()).unwrap();
    let keyed = Submission { key: Some("k".into()), ..Submission::default() };
    assert_eq!(submit(&mut catalogue, "ana", keyed.clone()), Ok(run));
    let other = Submission { identity: "other".into(), ..keyed.clone() };
    assert_eq!(submit(&mut catalogue, "ana", other).unwrap_err().kind, ErrorKind::Conflict);
    apply(&mut catalogue, Command::CancelRun { by: user("ana"), run }).unwrap();
    assert_eq!(submit(&mut catalogue, "ana", keyed.clone()), Ok(run));
    apply(&mut catalogue, Command::DeleteRun { by: user("ana"), run }).unwrap();
    assert_eq!(submit(&mut catalogue, "ana", keyed).unwrap_err().kind, ErrorKind::Conflict);
}

#[test]
fn a_rebuild_happens_once_and_unfinished_runs_wait_for_it_without_holding_a_slot() {
    let mut catalogue = catalogue();
    let runs = [(); 2].map(|()| submit(&mut catalogue, "ana", fresh(LARGE)).unwrap());
    let old = catalogue.jobs[&JobId::Run(runs[0])].fence();
    let rebuild = Command::Rebuild { trace: TRACE, build_attempts: 1, needs: LARGE };
    let build = Fence { job: JobId::Build(TRACE), attempt: 2 };
    assert!(!catalogue.is_superseded(build));

    apply(&mut catalogue, rebuild.clone()).unwrap();
    assert_eq!(catalogue.jobs[&build.job].fence(), build);
    assert!(catalogue.is_superseded(old) && catalogue.queue().len() == 2);
    finish(&mut catalogue, build.job);
    apply(&mut catalogue, rebuild).unwrap();
    assert_eq!(catalogue.traces[&TRACE].state, TraceState::Ready);
    assert_eq!(runs.map(|run| catalogue.run(run).unwrap().attempt), [2, 2]);
}

#[test]
fn the_results_of_queued_runs_fit_in_the_catalogue() {
    let (mut catalogue, spec) = (catalogue(), "x".repeat(500_000));
    let large = || Submission { spec: spec.clone(), ..fresh(Needs::default()) };
    while submit(&mut catalogue, "ana", large()).is_ok() {}
    while let Some(fence) = catalogue.jobs.values().find(|it| it.admitted).map(|it| it.fence()) {
        let ending = Ok(Finished { result: vec![0; 60_000].into(), then: None });
        apply(&mut catalogue, Command::End { fence, ending }).unwrap();
    }
    let bytes: usize =
        catalogue.runs.values().map(|it| it.submission.spec.len() + it.result.len()).sum();
    assert!((90 << 20..=96 << 20).contains(&bytes), "{bytes}");
}

/// Builds the trace again, and gives its new as-recorded run, which has yet to end.
fn rebuild(catalogue: &mut Catalogue) -> RunId {
    let build_attempts = catalogue.traces[&TRACE].build_attempts;
    apply(catalogue, Command::Rebuild { trace: TRACE, build_attempts, needs: LARGE }).unwrap();
    let fence = catalogue.jobs[&JobId::Build(TRACE)].fence();
    let ending = Ok(Finished { result: "graph".into(), then: Some(fresh(LARGE)) });
    apply(catalogue, Command::End { fence, ending }).unwrap();
    catalogue.traces[&TRACE].recorded_run.unwrap()
}

#[test]
fn a_run_starts_after_the_as_recorded_one_which_then_stays_as_long_as_it_does() {
    let mut catalogue = catalogue();
    let older = [(); 2].map(|()| submit(&mut catalogue, "ana", fresh(LARGE)).unwrap());
    let recorded = rebuild(&mut catalogue);
    let run = submit(&mut catalogue, "bo", fresh(Needs::default())).unwrap();
    assert_eq!(catalogue.run(recorded).unwrap().state, RunState::Running);
    let reasons = Vec::from_iter(catalogue.queue().iter().map(|waiting| waiting.reason));
    assert_eq!(reasons, [Reason::Behind(JobId::Run(recorded)); 3]);

    finish(&mut catalogue, JobId::Run(recorded));
    assert!(
        [older[0], older[1], run]
            .iter()
            .all(|id| catalogue.run(*id).unwrap().state == RunState::Running)
    );
    let fence = catalogue.jobs[&JobId::Run(run)].fence();
    let ending = Ok(Finished { result: "result".into(), then: None });
    apply(&mut catalogue, Command::End { fence, ending }).unwrap();
    rebuild(&mut catalogue);
    let mut delete = |run| apply(&mut catalogue, Command::DeleteRun { by: Caller::admin(), run });
    assert_eq!(delete(recorded).unwrap_err().kind, ErrorKind::Conflict);
    delete(run).unwrap();
    delete(recorded).unwrap();
}

#[test]
fn a_full_catalogue_refuses_with_figures_until_a_run_is_deleted_or_memory_is_added() {
    let (mut catalogue, mut runs) = (catalogue(), Vec::new());
    let large = Submission { spec: "x".repeat(1_000_000), ..fresh(Needs::default()) };
    let error = loop {
        match submit(&mut catalogue, "ana", large.clone()) {
            Ok(run) => runs.push(run),
            Err(error) => break error,
        }
        finish(&mut catalogue, JobId::Run(runs[runs.len() - 1]));
    };
    let refusal = error.refusal.unwrap();
    assert_eq!((refusal.usage, refusal.limit), (catalogue.memory_bytes(), 96 << 20));
    apply(&mut catalogue, Command::DeleteRun { by: user("ana"), run: runs[0] }).unwrap();
    submit(&mut catalogue, "ana", large.clone()).unwrap();
    submit(&mut catalogue, "ana", large.clone()).unwrap_err();
    let profile = Profile {
        boot: 1,
        memory_bytes: 1 << 30,
        ..catalogue.members[&ServerId(1)].profile.clone()
    };
    apply(&mut catalogue, Command::Join { profile, free_disk_bytes: 1000 }).unwrap();
    submit(&mut catalogue, "ana", large).unwrap();
}

#[test]
fn new_traces_are_refused_for_a_while_once_many_wait_for_their_builds() {
    let mut catalogue = catalogue();
    let open = |catalogue: &mut Catalogue, owner| {
        let (by, name) = (user(owner), format!("t{}", catalogue.version));
        apply(catalogue, Command::CreateTrace { by, name, header: Default::default() })
    };
    let begun = open(&mut catalogue, "ana").unwrap().trace();
    for (owner, limit) in [("ana", MAX_QUEUED_TRACES_PER_USER), ("bo", MAX_QUEUED_TRACES)] {
        let refusal = (0..2 * limit).find_map(|_| {
            open(&mut catalogue, owner)
                .map(|it| apply(&mut catalogue, seal(it.trace())).unwrap())
                .err()
        });
        let refusal = refusal.expect("the queue has a limit");
        assert!(refusal.kind == ErrorKind::Full && refusal.is_transient());
        assert_eq!(catalogue.queue().len() as u64, limit);
    }
    submit(&mut catalogue, "ana", fresh(LARGE)).unwrap();
    apply(&mut catalogue, seal(begun)).unwrap();
    for _ in 0..catalogue.running_jobs() {
        let job = catalogue.jobs_going().next().unwrap().id;
        finish(&mut catalogue, job);
    }
    open(&mut catalogue, "bo").unwrap();
}

#[test]
fn admission_from_the_heads_of_the_lines_leaves_out_no_job_that_could_start() {
    for seed in 0..20 {
        let (mut catalogue, dice) = (catalogue(), Dice::new(seed));
        for _ in 0..400 {
            let going = Vec::from_iter(catalogue.jobs_going().map(|job| job.id));
            if dice.below(5) < 2 && !going.is_empty() {
                finish(&mut catalogue, going[dice.below(going.len() as u64) as usize]);
            } else {
                let (events, memory_bytes) =
                    (1 << (20 + dice.below(10)), dice.below(1 + 20 * seed));
                let name = ["ana", "bo", "cy"][dice.below(3) as usize];
                submit(&mut catalogue, name, fresh(Needs { events, memory_bytes, disk_bytes: 0 }))
                    .unwrap();
            }
            let admitted = catalogue.jobs.values().filter(|job| job.admitted);
            assert!(catalogue.jobs_going().eq(admitted));
            assert_eq!(
                catalogue.queue().len() + catalogue.running_jobs(),
                catalogue.jobs.len(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn events_expire_under_a_run_that_waits_for_room_and_under_no_other() {
    use ripplecast_store::{BlobRef, Owner};

    let mut all = catalogue();
    let trace = apply(&mut all, create("old")).unwrap().trace();
    apply(&mut all, seal(trace)).unwrap();
    let end = |all: &mut Catalogue, job, ending| {
        apply(all, Command::End { fence: all.jobs[&job].fence(), ending }).unwrap();
    };
    end(
        &mut all,
        JobId::Build(trace),
        Ok(Finished { then: Some(Submission::default()), ..Finished::default() }),
    );
    let recording = all.traces[&trace].recorded_run.unwrap();
    end(&mut all, JobId::Run(recording), Ok(Finished { result: "result".into(), then: None }));
    let blob = BlobRef {
        owner: Owner::Summary(trace.0),
        hash: ripplecast_trace::ChunkHash::of(b""),
        bytes: 0,
    };
    let summary = KeptSummary { blob, hosts: Default::default(), fingerprint: Default::default() };
    let (by, rules) = (Caller::admin, vec![RetentionRule::Events(Some(Default::default()))]);
    apply(&mut all, Command::KeepSummary { trace, generation: 0, summary }).unwrap();
    apply(&mut all, Command::SetRetention { by: by(), rules }).unwrap();
    let submit = Command::Submit { by: by(), trace, submission: fresh(Needs::default()) };
    let job = JobId::Run(apply(&mut all, submit).unwrap().run());

    let expires = |all: &Catalogue| {
        let mut all = all.clone();
        apply(&mut all, Command::ExpireEvents { trace, summary: blob }).unwrap();
        !all.traces[&trace].has_events() && all.jobs.is_empty()
    };
    assert!(!expires(&all));
    end(&mut all, job, Err(ApiError::new(ErrorKind::Full, "the disks are full")));
    assert!(all.jobs.contains_key(&job) && expires(&all));
    end(&mut all, job, Err(ApiError::unavailable("a server has stopped")));
    assert!(!expires(&all));
}

#[test]
fn a_trace_whose_rebuild_finds_no_room_expires_with_its_earlier_summary_and_graph() {
    let full = ApiError::new(ErrorKind::Full, "the disks are full");
    for (error, tries, expires) in
        [(&full, 1, true), (&full, 10, true), (&ApiError::invalid("no"), 1, false)]
    {
        let (mut all, trace, needs) = (catalogue(), TRACE, Needs::default());
        let end = |all: &mut Catalogue, ending| {
            let fence = all.jobs.values().next().unwrap().fence();
            apply(all, Command::End { fence, ending }).unwrap();
        };
        let rebuild = |all: &mut Catalogue| {
            let build_attempts = all.traces[&trace].build_attempts;
            apply(all, Command::Rebuild { trace, build_attempts, needs }).unwrap();
        };
        rebuild(&mut all);
        for then in [Some(Submission::default()), None] {
            end(&mut all, Ok(Finished { result: "graph".into(), then }));
        }
        let blob =
            ripplecast_store::BlobRef::of(ripplecast_store::Owner::Summary(trace.0), "s".into());
        let summary = KeptSummary { blob, hosts: "".into(), fingerprint: "".into() };
        apply(&mut all, Command::KeepSummary { trace, generation: 1, summary }).unwrap();
        let rules = vec![RetentionRule::Events(Some(std::time::Duration::ZERO))];
        apply(&mut all, Command::SetRetention { by: Caller::admin(), rules }).unwrap();
        rebuild(&mut all);
        (0..tries).for_each(|_| end(&mut all, Err(error.clone())));
        assert_eq!(all.traces[&trace].state == TraceState::Building, expires && tries == 1);
        apply(&mut all, Command::ExpireEvents { trace, summary: blob }).unwrap();
        let Trace { state, graph, error, .. } = &*all.traces[&trace];
        assert_eq!(*state == TraceState::Expired, expires, "after {tries}");
        assert!(!expires || graph == "graph" && error.is_none() && all.jobs.is_empty());
    }
}
