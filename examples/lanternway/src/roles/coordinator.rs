//! Assigns transfers to relays, and tracks them until they are done.

use super::{Mesh, Release, is_name};
use selvedge::{Context, Duration, Flow, Map, Rest, Result, ensure, reject, role, stored};

/// A transfer that one relay holds for a while.
#[stored]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The transfer's number.
    pub transfer: u64,
    /// Names this assignment. A transfer that is assigned again gets another.
    pub lease: u64,
    /// Where it goes.
    pub site: String,
    /// What goes there.
    pub dataset: String,
    /// In which version.
    pub release: Release,
}

/// What has become of a site's transfers.
#[stored]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Ever asked for.
    pub requested: u64,
    /// Done.
    pub completed: u64,
    /// Assignments that ran out.
    pub expired: u64,
}

/// Keeps a queue of transfers for each of its sites.
#[stored]
#[derive(Default)]
pub struct Coordinator {
    transfers: u64,
    leases: u64,
}

const QUEUED: Map<(String, u64), (String, Release)> = Map::new("queued");
const ASSIGNED: Map<u64, Assignment> = Map::new("assigned");
const TALLIES: Map<String, Tally> = Map::new("tallies");

#[role(kind = "coordinator")]
impl Coordinator {
    /// Queues the dataset's newest release for `site`, and gives the transfer's number.
    pub async fn request(
        cx: Flow<'_, Self>,
        mesh: Mesh,
        site: String,
        dataset: String,
    ) -> Result<u64> {
        ensure!(is_name(&site), "{site:?} can't be a site's name");
        let release = cx.call(mesh.indexer(&dataset).refresh(dataset.clone())).await?;
        cx.step_with("queue", (site, dataset, release), |me, cx, (site, dataset, release)| {
            me.transfers += 1;
            QUEUED.insert(cx, &(site.clone(), me.transfers), &(dataset, release));
            count(cx, &site, |tally| tally.requested += 1)?;
            Ok(me.transfers)
        })
    }

    /// Assigns the site's oldest queued transfer to the caller, for `seconds`.
    pub fn claim(
        &mut self,
        cx: &mut Context,
        site: String,
        seconds: u64,
    ) -> Result<Option<Assignment>> {
        let Some((key, (dataset, release))) = QUEUED.under(cx, &site).next().transpose()? else {
            return Ok(None);
        };
        QUEUED.remove(cx, &key);
        self.leases += 1;
        let lease = self.leases;
        let assignment =
            Assignment { transfer: key.1, lease, site, dataset, release, rest: Rest::NONE };
        ASSIGNED.insert(cx, &lease, &assignment);
        let expire = Coordinator::at(cx.name()).expire(lease);
        cx.set_timer(&lease.to_string(), Duration::from_secs(seconds), expire);
        Ok(Some(assignment))
    }

    /// Ends a transfer, unless its assignment has run out.
    pub fn complete(&mut self, cx: &mut Context, lease: u64) -> Result {
        let assignment = end(cx, lease)?;
        count(cx, &assignment.site, |tally| tally.completed += 1)
    }

    /// What has become of the site's transfers.
    pub fn tally(&self, cx: &Context, site: String) -> Result<Tally> {
        Ok(TALLIES.get(cx, &site)?.unwrap_or_default())
    }

    /// How many of the site's transfers are queued or assigned.
    pub fn open(&self, cx: &Context, site: String) -> Result<u64> {
        let assigned = ASSIGNED.iter(cx).collect::<Result<Vec<_>>>()?;
        let assigned = assigned.iter().filter(|(_, assignment)| assignment.site == site);
        Ok((QUEUED.under(cx, &site).count() + assigned.count()) as u64)
    }

    fn expire(&mut self, cx: &mut Context, lease: u64) -> Result {
        let Assignment { transfer, site, dataset, release, .. } = end(cx, lease)?;
        QUEUED.insert(cx, &(site.clone(), transfer), &(dataset, release));
        count(cx, &site, |tally| tally.expired += 1)
    }
}

fn end(cx: &mut Context, lease: u64) -> Result<Assignment> {
    let assignment = ASSIGNED.get(cx, &lease)?.ok_or_else(|| reject("the lease has ended"))?;
    ASSIGNED.remove(cx, &lease);
    cx.cancel_timer(&lease.to_string());
    Ok(assignment)
}

fn count(cx: &mut Context, site: &str, change: impl FnOnce(&mut Tally)) -> Result {
    let mut tally = TALLIES.get(cx, &site.into())?.unwrap_or_default();
    change(&mut tally);
    TALLIES.insert(cx, &site.into(), &tally);
    Ok(())
}
