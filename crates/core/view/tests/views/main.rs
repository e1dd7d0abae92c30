//! Views, placement, the planner and the follower, through the public interface.

mod deletions;
mod disks;
mod edits;
mod fabric;
mod following;
mod lent_chunks;
mod lost_chunks;
mod placement;
mod planning;
mod regions;
mod revoking;
mod safety;
mod schedules;
mod site_names;
mod sites;
mod sites_drawn;
mod sizes;
mod uplinks;
mod versions;
