//! The simulator for one program's roles and workloads.

use crate::check::deletion::Ledger;
use crate::sweep::{
    self, Courier, Couriers, Curators, Heir, Heirlooms, Hoard, Hoarder, Librarian, Mayflies,
    Mayfly, Minor, Mirrors, Misses, Pence, Pounds, Publishers, Sweep,
};
use crate::trace::Comparison;
use crate::users::{Script, Scripts, scripts};
use crate::world::STACK_BYTES;
use crate::{Error, Header, Options, Run, Workload, run};
use selvedge_dataset::Catalog;
use selvedge_mirror::{Index, Mirror};
use selvedge_role::{Registry, Resource, Role};
use selvedge_scenario::{Promise, Report, Scenario, Violation};
use selvedge_types::SmolStr;
use std::{
    io::BufRead,
    ops::Range,
    sync::{Arc, Mutex},
};

/// Runs scenarios and sweeps. It is cheap to clone.
#[derive(Clone)]
pub struct Simulator {
    pub(crate) registry: Registry,
    pub(crate) previous: Option<Registry>,
    pub(crate) rolls_back: bool,
    pub(crate) resources: Vec<(SmolStr, run::MakeResource)>,
    pub(crate) declared: Vec<(SmolStr, u32)>,
    pub(crate) workloads: Vec<Scripts>,
    pub(crate) bug: Option<&'static str>,
}

impl Simulator {
    /// Simulates peers that run the roles in `registry`.
    pub fn new(registry: Registry) -> Simulator {
        let (previous, rolls_back, resources, declared, workloads, bug) = Default::default();
        Simulator { registry, previous, rolls_back, resources, declared, workloads, bug }
    }

    /// Gives its peers these roles instead.
    #[must_use]
    pub fn with_registry(self, registry: Registry) -> Simulator {
        Simulator { registry, ..self }
    }

    /// Founds the fabric with the roles of an older build. Each peer gets this simulator's own
    /// roles when it first restarts, so a rolling restart becomes a rolling upgrade.
    #[must_use]
    pub fn upgrading_from(self, previous: &Registry) -> Simulator {
        Simulator { previous: Some(previous.clone()), ..self }
    }

    /// With [`upgrading_from`](Self::upgrading_from), each founder changes its build at every
    /// restart. So a second rolling restart is a rollback, and a third upgrades again.
    #[must_use]
    pub fn rolling_back(self) -> Simulator {
        Simulator { rolls_back: true, ..self }
    }

    /// Stands in for the outside resource `name` with what `make` gives, afresh for each run. It
    /// must be deterministic. If it panics, or accepts a deposed owner's effect, the run fails.
    #[must_use]
    pub fn resource<R: Resource + 'static>(
        mut self,
        name: &str,
        make: impl Fn() -> R + Send + Sync + 'static,
    ) -> Simulator {
        self.resources.push((name.into(), Arc::new(move || Box::new(make()))));
        self
    }

    /// Keeps `kind/0` up to `kind/(count - 1)` always on, besides the scenario's lists.
    #[must_use]
    pub fn declare(mut self, kind: &str, count: u32) -> Simulator {
        self.declared.push((kind.into(), count));
        self
    }

    /// Runs `workload` in every simulation, besides the scenario's own load.
    #[must_use]
    pub fn workload(mut self, workload: impl Workload) -> Simulator {
        self.workloads.push(scripts(workload));
        self
    }

    /// Switches on one of the [`planted`](crate::planted) bugs.
    pub fn with_bug(self, name: &str) -> Result<Simulator, Error> {
        let bug = crate::planted()?.into_iter().find(|bug| *bug == name);
        Ok(Simulator { bug: Some(bug.ok_or_else(|| Error::NoSuchBug(name.into()))?), ..self })
    }

    /// Whether it was given a workload.
    pub fn has_workloads(&self) -> bool {
        !self.workloads.is_empty()
    }

    /// A fresh run of each workload, for live peers.
    #[doc(hidden)]
    pub fn scripts(&self) -> Vec<Script> {
        self.workloads.iter().map(|scripts| scripts()).collect()
    }

    pub(crate) fn with_couriers(&self, count: u32) -> Simulator {
        if count == 0 {
            return self.clone();
        }
        let registry = self.registry.clone().with_role::<Courier>();
        let previous = self.previous.clone().map(Registry::with_role::<Courier>);
        Simulator { registry, previous, ..self.clone() }
            .declare(Courier::KIND, count)
            .workload(Couriers(count))
    }

    pub(crate) fn with_hoard(self, kb: u32, kb_s: u32) -> Simulator {
        if kb == 0 {
            return self;
        }
        let registry = self.registry.clone().with_role::<Hoard>();
        let previous = self.previous.clone().map(Registry::with_role::<Hoard>);
        Simulator { registry, previous, ..self }
            .declare(Hoard::KIND, 1)
            .workload(Hoarder { kb: kb.into(), kb_s: kb_s.into() })
    }

    pub(crate) fn with_mayflies(self, is_wanted: bool) -> Simulator {
        if !is_wanted {
            return self;
        }
        let registry = self.registry.clone().with_role::<Mayfly>();
        let previous = self.previous.clone().map(Registry::with_role::<Mayfly>);
        Simulator { registry, previous, ..self }.workload(Mayflies)
    }

    pub(crate) fn with_datasets(self, is_wanted: bool) -> Simulator {
        if !is_wanted {
            return self;
        }
        self.with_stock::<Catalog>().workload(Curators)
    }

    pub(crate) fn with_mirrors(self, is_whole: bool, on_miss: bool) -> Simulator {
        self.with_mirror::<Mirrors>(is_whole, selvedge_mirror::RESOURCE)
            .with_mirror::<Misses>(on_miss, selvedge_mirror::FETCHES)
    }

    fn with_mirror<M>(self, is_wanted: bool, resource: &str) -> Simulator
    where
        M: Workload + Resource + Clone + Default,
    {
        if !is_wanted {
            return self;
        }
        let (mirror, simulator) = (M::default(), self.with_stock::<Catalog>());
        let simulator =
            simulator.with_stock::<Mirror>().with_stock::<Index>().workload(mirror.clone());
        simulator.resource(resource, move || mirror.clone())
    }

    pub(crate) fn with_rollouts(self, is_wanted: bool) -> Simulator {
        if is_wanted { self.with_stock::<selvedge_rollout::Rollout>() } else { self }
    }

    /// Adds a kind that the program may have already.
    fn with_stock<R: Role>(self) -> Simulator {
        let with_kind = |it: Registry| match it.kinds().contains(&R::KIND.into()) {
            true => it,
            false => it.with_role::<R>(),
        };
        let (registry, previous) =
            (with_kind(self.registry.clone()), self.previous.clone().map(with_kind));
        Simulator { registry, previous, ..self }
    }

    pub(crate) fn with_publishers(self, ledger: Option<Arc<Mutex<Ledger>>>) -> Simulator {
        let Some(ledger) = ledger else { return self };
        let registry = self.registry.clone().with_role::<Librarian>();
        let previous = self.previous.clone().map(Registry::with_role::<Librarian>);
        Simulator { registry, previous, ..self }
            .declare(Librarian::KIND, 1)
            .workload(Publishers(ledger))
    }

    pub(crate) fn with_upgraded_roles(self, is_wanted: bool) -> Simulator {
        if !is_wanted {
            return self;
        }
        let previous = self.previous.as_ref().unwrap_or(&self.registry).clone();
        let registry = self.registry.clone().with_role::<Pence>().with_role::<Heir>();
        self.with_registry(registry)
            .upgrading_from(&previous.with_role::<Pounds>().with_role::<Minor>())
            .workload(Heirlooms)
    }

    /// Runs `scenario` on the caller's thread. The same build, scenario and seed give the same run.
    pub fn run(&self, scenario: &Scenario, seed: u64) -> Result<Run, Error> {
        self.run_with(scenario, seed, Options::default())
    }

    /// As [`Simulator::run`], with threads, a trace or a log.
    pub fn run_with(&self, scenario: &Scenario, seed: u64, options: Options) -> Result<Run, Error> {
        stacker::grow(STACK_BYTES, || run::run(self, scenario, seed, options))
    }

    /// Runs `scenario` beside the trace of another run of it, from another process. If they differ,
    /// the run ends there, and its violation names the place. That is a step, with its peer and
    /// handler, if the trace has [steps](Options::steps).
    pub fn run_against(
        &self,
        scenario: &Scenario,
        seed: u64,
        options: Options,
        trace: &mut dyn BufRead,
    ) -> Result<Run, Error> {
        let steps = Header::read(trace)?.steps;
        let mut comparison = Comparison::new(trace);
        let run =
            self.run_with(scenario, seed, Options { steps, ..options }.tracing(&mut comparison));
        let Some(divergence) = comparison.finish(run.is_ok())? else { return run };
        let mut report = Report { scenario: scenario.name.clone(), seed, ..Report::default() };
        report.add_violation(Violation {
            promise: Promise::Determinism,
            detail: divergence.to_string(),
        });
        Ok(Run { report, ..Run::default() })
    }

    /// Runs the scenario that each seed [draws](crate::draw), on all cores, and shrinks the first
    /// that fails.
    pub fn sweep(&self, seeds: Range<u64>) -> Result<Sweep, Error> {
        let mut sweep = sweep::sweep(self, seeds, usize::MAX, &|_| {})?;
        if let Some(failure) = sweep.failures.first_mut() {
            failure.shrunk =
                Some(sweep::shrink(self, &sweep::draw(failure.seed), failure.seed)?.to_toml());
        }
        Ok(sweep)
    }
}
