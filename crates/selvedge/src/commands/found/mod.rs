//! `selvedge found`: the order that begins a fabric's first history, on the disks that it meets.

mod papers;

pub(super) use papers::Papers;

use crate::Program;
use crate::cli::{output::Output, parse_seed, resolve_seeds};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use selvedge_client::{Client, Options};
use selvedge_live::{Authority, random};
use selvedge_peer::Quorum;
use selvedge_types::directive::{Directive, Founder, Meeting};
use selvedge_types::net::{Access, SocketAddr};
use selvedge_types::operation::{Done, Failure, Operation, Topic};
use selvedge_types::{Duration, History, Incarnation, SmolStr};
use selvedge_view::{ANCHOR_BYTES, Member, View};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

/// Once enough founders wait, the rest are given so long after the last one that has come.
const STRAGGLERS: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);
const ASKED_AT_ONCE: usize = 256;
/// A first view may be large. Most founders of a large fabric get it from their seeds meanwhile.
const TOLD_AT_ONCE: usize = 8;
/// How many founders a message names.
const NAMED: usize = 8;

/// Found the fabric that `init` has planned, once its hosts have been started.
///
/// It binds the fabric to the data folders that it meets, and notes that in DIR. It is safe to repeat:
/// hosts that were installed again in the meantime never begin the same fabric a second time.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` made.
    #[arg(long)]
    dir: PathBuf,
    /// Where else a founder runs, if not at the address that `init` was given; may be repeated
    #[arg(long = "seed", value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_seed)]
    seeds: Vec<String>,
    /// How long to wait for the founders to start, and then to serve.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

pub fn run(Args { dir, seeds, wait }: Args, _: &Program) -> Result<ExitCode> {
    let (authority, papers) = (Authority::load_from(&dir)?, Papers(&dir));
    let ((addresses, plan), recorded) = (papers.plan()?, papers.order()?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let founded = runtime.block_on(async {
        let client = Client::start(Options::new(authority.client(Access::Admin), Vec::new()))?;
        let founders = Founders {
            client,
            refusal: Cell::new(None),
            addresses: [addresses, seeds].concat(),
            wait,
        };
        let ((id, view), round) = match recorded {
            Some(order) => (order, founders.round().await),
            None => {
                let (view, round) = founders.meet(&plan).await?;
                check_size(&view)?;
                (papers.save_order(random(), &view)?, round)
            }
        };
        founders.tell(id, &view, &papers, round).await.map(|()| view)
    });
    let output = Output { json: false };
    match founded {
        Ok(view) => output.print(&(), || format!("Fabric {} is founded.", view.fabric()))?,
        Err(error) => {
            output.fail(&error);
            return Ok(ExitCode::FAILURE);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Refuses a plan that would be too large to give, with the longest that founders can say of themselves.
pub(super) fn check_plan(plan: &View) -> Result<()> {
    let address = SocketAddr::from(([u16::MAX; 8], u16::MAX));
    let anchor = Some(SmolStr::from("x".repeat(ANCHOR_BYTES)));
    check_size(&plan.founded_on(|_, member| Founder {
        address,
        anchor: anchor.clone(),
        ..member.on_disk(Incarnation(u64::MAX))
    }))
}

fn check_size(view: &View) -> Result<()> {
    let (size, most) = (view.snapshot().len(), Directive::MAX_VIEW_BYTES);
    ensure!(
        size <= most,
        "a first view has at most {most} bytes, not {size}. Give `init` fewer slots, or fewer peers \
         and add the rest later"
    );
    Ok(())
}

struct Founders {
    client: Client,
    /// The last founder that has refused a question, and why.
    refusal: Cell<Option<String>>,
    addresses: Vec<String>,
    wait: Duration,
}

/// What one round of questions has found.
#[derive(Default)]
struct Round {
    /// Those that have no view, with where they were dialled, unless a seed has told of them.
    waiting: BTreeMap<SmolStr, (Founder, Option<SocketAddr>)>,
    bound: BTreeMap<SmolStr, History>,
    serves: bool,
}

impl Founders {
    async fn ask(&self, address: SocketAddr, directive: Directive) -> Option<Meeting> {
        let topic = Topic::Directive(Box::new(directive));
        match self.client.execute(Operation::InspectAt { address, topic }).await {
            Ok(Done::Report(json)) => serde_json::from_slice(&json).ok(),
            Err(Failure::Invalid(cause) | Failure::Forbidden(cause) | Failure::TooLarge(cause)) => {
                self.refusal.set(Some(format!("the peer at {address} refuses the order: {cause}")));
                None
            }
            _ => None,
        }
    }

    /// No wait would change such an answer.
    fn check_refusals(&self) -> Result<()> {
        self.refusal.take().map_or(Ok(()), |cause| bail!(cause))
    }

    /// Names are looked up each time, since a container gets its address as it starts.
    async fn round(&self) -> Round {
        let ask = async |address| Some((address, self.ask(address, Directive::Meet).await?));
        let answers = stream::iter(resolve_seeds(&self.addresses).0).map(ask);
        let answers: Vec<_> = answers.buffer_unordered(ASKED_AT_ONCE).collect().await;
        let mut round = Round::default();
        for (address, meeting) in answers.into_iter().flatten() {
            match meeting {
                Meeting::Starting => {}
                Meeting::Waiting(own, greeters) => {
                    round.waiting.insert(own.name.clone(), (own, Some(address)));
                    for other in greeters {
                        round.waiting.entry(other.name.clone()).or_insert((other, None));
                    }
                }
                Meeting::Bound { name, history, serves } => {
                    round.bound.insert(name, history);
                    round.serves |= serves;
                }
            }
        }
        round.waiting.retain(|name, _| !round.bound.contains_key(name));
        round
    }

    /// Waits for the founders. Gives the first view that names their disks, and the round that met them.
    async fn meet(&self, plan: &View) -> Result<(View, Round)> {
        let (began, needed) = (Instant::now(), Quorum::of(plan.roster_len()).in_doubt());
        let (mut most, mut grew) = (0, began);
        loop {
            let round = self.round().await;
            let Round { waiting, bound, .. } = &round;
            self.check_refusals()?;
            if let Some((name, history)) = bound.first_key_value() {
                bail!("{name} belongs to {history} already, so there is nothing to found");
            }
            let missing = names(plan, |member| !waiting.contains_key(&member.name));
            let (met, is_late) = (plan.roster_len() - missing.len(), began.elapsed() >= self.wait);
            if met > most {
                (most, grew) = (met, Instant::now());
            }
            if missing.is_empty() || met >= needed && (is_late || grew.elapsed() >= STRAGGLERS) {
                if !missing.is_empty() {
                    eprintln!("warning: going on without {}, to join later", list(&missing));
                }
                let view = plan.founded_on(|_, member| match waiting.get(&member.name) {
                    Some((founder, _)) => founder.clone(),
                    None => member.on_disk(Incarnation(random())),
                });
                let is_absent = |it: &Member| !waiting.contains_key(&it.name);
                let view = if missing.is_empty() { view } else { view.without(is_absent)? };
                return Ok((view, round));
            }
            ensure!(
                !is_late,
                "{met} founders wait, and {needed} are needed. Start {}, and give the order again",
                list(&missing)
            );
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Gives `view` to the disks that it names, until every slot serves. It begins with those
    /// that `round` has found, since another would dial thousands again.
    async fn tell(
        &self,
        id: u64,
        view: &View,
        papers: &Papers<'_>,
        mut round: Round,
    ) -> Result<()> {
        let (began, history) = (Instant::now(), History::founded(id));
        // Only a peer can tell whether it has the disk, since each of its starts has another id.
        let refusal = async |address| {
            let Meeting::Waiting(..) = self.ask(address, Directive::Meet).await? else {
                return None;
            };
            match self.ask(address, Directive::Found { id, view: view.snapshot() }).await? {
                Meeting::Waiting(own, _) => Some(own.disk),
                _ => None,
            }
        };
        let mut refused = BTreeSet::new();
        loop {
            let Round { waiting, bound, serves } = round;
            if let Some((name, other)) = bound.iter().find(|it| *it.1 != history) {
                bail!("{name} belongs to {other}, and not to {history}");
            }
            let untold = waiting.values().filter(|it| !refused.contains(&it.0.disk));
            let told = stream::iter(untold.filter_map(|it| it.1)).map(refusal);
            let told: Vec<_> = told.buffer_unordered(TOLD_AT_ONCE).collect().await;
            refused.extend(told.into_iter().flatten());
            if serves {
                return Ok(());
            }
            self.check_refusals()?;
            let new = names(view, |it| {
                waiting.get(&it.name).is_some_and(|it| refused.contains(&it.0.disk))
            });
            let is_late = began.elapsed() >= self.wait;
            ensure!(
                new.len() * 2 <= view.roster_len() && (new.is_empty() || !is_late),
                "the fabric was founded on other data folders than those of {}, so they wait. Bring \
                 those back, or restore a backup. To found an empty fabric in its place, empty every \
                 data folder and delete {}",
                list(&new),
                papers.order_path().display()
            );
            if is_late {
                let silent = names(view, |it| !bound.contains_key(&it.name));
                ensure!(silent.is_empty(), "start {}, and give the order again", list(&silent));
                bail!("the founders have the order, but don't serve yet. See `selvedge status`");
            }
            tokio::time::sleep(PAUSE).await;
            round = self.round().await;
        }
    }
}

fn names(view: &View, is_wanted: impl Fn(&Member) -> bool) -> Vec<&str> {
    view.members().filter(|(_, it)| is_wanted(it)).map(|(_, it)| it.name.as_str()).collect()
}

fn list(names: &[&str]) -> String {
    match names.split_at_checked(NAMED) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}
