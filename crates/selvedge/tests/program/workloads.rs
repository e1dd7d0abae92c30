//! What a workload can do in the simulator: wait for many things, and stand in for resources.

use futures_util::future::join_all;
use selvedge::file::PART_BYTES;
use selvedge::sim::{Report, Scenario, User, Verdict, Workload};
use selvedge::{
    Admission, Bytes, CallError, Duration, Failure, FenceRecord, Flow, Hash, OutsideEffect,
    Program, Resource, Result, role, stored,
};
use std::sync::Mutex;

fn run(program: &Program, faults: &str, seed: u64) -> Report {
    let text = format!(
        "name = 'x'\nduration = '8s'\nfabric = {{ peers = 3, sites = 3, roles = 0 }}\n{faults}"
    );
    program.simulator().run(&Scenario::parse(&text).unwrap(), seed).unwrap().report
}

struct Crowd;

impl Workload for Crowd {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        // Past 30 futures, `join_all` polls only those whose wakers have been called.
        let (user, began) = (&user, user.now());
        let errands = (1..=200).map(|number| async move {
            let nap = Duration::from_millis(number * 7 % 50 + 1);
            user.sleep(nap).await;
            assert_eq!(user.now(), began + nap);
            let bytes = Bytes::from(number.to_string());
            let hash = user.put(bytes.clone()).await.unwrap();
            assert_eq!(user.get(hash).await.unwrap(), Some(bytes));
        });
        join_all(errands).await;
        for size in [0, 2 * PART_BYTES + 1] {
            let file: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
            let name = user.put_file(&file).await?;
            assert!(user.get_file(name).await? == file);
        }
        let absent = user.get_file(Hash::default()).await;
        assert!(matches!(absent, Err(CallError::Fabric(Failure::Invalid(_)))), "{absent:?}");
        Ok(())
    }

    async fn check(&self, _: User, records: Vec<()>) -> Verdict {
        assert_eq!(records.len(), 3);
        Ok(())
    }
}

#[test]
fn hundreds_of_sleeps_and_requests_can_be_joined_and_files_read_back() {
    let report = run(&Program::new().workload(Crowd), "", 1);
    assert!(report.ok, "{report}");
}

#[stored]
#[derive(Default)]
struct Clerk;

#[role(kind = "clerk")]
impl Clerk {
    pub async fn stamp(cx: Flow<'_, Self>) -> Result<u64> {
        cx.outside("counter", &()).await
    }
}

/// Counts effects, and answers each with the count.
fn counter(drops_repeats: bool) -> impl Resource {
    let state = Mutex::new((FenceRecord::default(), 0));
    move |effect: &OutsideEffect| {
        let (fence, count) = &mut *state.lock().unwrap();
        match fence.admit(effect) {
            Admission::Fenced(by) => return Err(format!("fenced by {by}")),
            Admission::Repeat if drops_repeats => {}
            _ => *count += 1,
        }
        Ok(count.to_string().into())
    }
}

struct Stamps;

impl Workload for Stamps {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        let mut stamps = 0;
        while user.site() == 0 && !user.is_over() {
            stamps += 1;
            match user.call(Clerk::at(0).stamp()).await {
                Ok(count) if count == stamps => {}
                answer => return Err(format!("stamp {stamps} gave {answer:?}")),
            }
        }
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

#[test]
fn a_stand_in_answers_afresh_in_each_run_and_its_bug_is_found() {
    let kills =
        "fault = [{ at = '1s', kind = 'kill', who = 'next:1', lasts = '1s', every = '3s' }]";
    let program = |drops_repeats| {
        let program = Program::new().role::<Clerk>().workload(Stamps);
        program.simulated_resource("counter", move || counter(drops_repeats))
    };
    let (right, wrong) = (program(true), program(false));
    let reports = [1, 1].map(|seed| run(&right, kills, seed));
    assert!(reports[0].ok && reports[0].trace_hash == reports[1].trace_hash, "{}", reports[1]);
    let found = (0..8).find_map(|seed| run(&wrong, kills, seed).violations.pop());
    assert!(found.unwrap().detail.contains("gave Ok("));
}

#[stored]
#[derive(Default)]
struct Bell {
    rung: u64,
}

#[role(kind = "bell")]
impl Bell {
    fn on_start(&mut self) {
        self.rung += 7;
        tracing::info!(self.rung, "ding");
    }
}

#[test]
fn the_log_of_a_run_has_what_roles_log_and_change() {
    use selvedge::sim::{Detail, Filter, Options};
    let scenario = "name = 'x'\nduration = '1s'\nfabric = { peers = 3, sites = 3, roles = 0 }";
    let about = vec!["bell/1".into()];
    let (filter, mut text) =
        (Filter { detail: Detail::Messages, about, ..Filter::default() }, vec![]);
    let options = Options { log: Some((filter, &mut text)), ..Options::default() };
    let simulator = Program::new().role::<Bell>().simulator().declare("bell", 2);
    simulator.run_with(&Scenario::parse(scenario).unwrap(), 1, options).unwrap();
    let text = String::from_utf8(text).unwrap();
    assert_eq!(text.matches("INFO ding").count(), 1, "{text}");
    assert!(text.contains("bell/1 INFO ding self.rung=7"), "{text}");
    assert!(text.contains(r#"ran bell/1 "on_start" {"value":{"rung":7}}"#), "{text}");
}
