//! The file in which one process leaves its share of a run's evidence.

use super::Reading;
use anyhow::{Context, Result, bail};
use selvedge_scenario::{Evidence, Findings, PlacementLog, SiteRecord};
use selvedge_types::{Hash, Time};
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::path::Path;

const HEADER: &[u8] = b"selvedge load record 5\n";

#[derive(Default, Serialize, Deserialize)]
pub struct Share {
    pub seed: u64,
    pub start: Time,
    /// When the preload ended, or was given up.
    pub preloaded: Time,
    pub end: Time,
    pub records: Vec<SiteRecord>,
    pub findings: Vec<Findings>,
    /// The preloaded chunks that had no acknowledgement when the load began.
    pub late: Vec<Hash>,
    /// From before the load and after it.
    pub clocks: Vec<Reading>,
    pub wan_bytes: u64,
    /// One copy is enough, so only some shares have it.
    pub placements: Option<PlacementLog>,
}

impl Share {
    pub fn save(&self, path: &Path) -> Result<()> {
        let save = || {
            let body = postcard::to_stdvec(self)?;
            // An earlier save must survive a crash in this one.
            let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            [HEADER, &Hash::of(&body).0, &body].iter().try_for_each(|part| file.write_all(part))?;
            file.as_file().sync_data()?;
            file.persist(path)?;
            anyhow::Ok(())
        };
        save().with_context(|| format!("can't write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Share> {
        let load = || match std::fs::read(path)?.strip_prefix(HEADER).map(<[u8]>::split_first_chunk)
        {
            Some(Some((hash, body))) if Hash::of(body).0 == *hash => {
                Ok(postcard::from_bytes(body)?)
            }
            Some(_) => bail!("it is cut short or damaged"),
            None => bail!("it is not a record that this release's `load` command wrote"),
        };
        load().with_context(|| format!("can't read {}", path.display()))
    }

    /// Takes out what has yet to be read back.
    pub fn take_unread(&mut self) -> Findings {
        let mut unread = Findings::default();
        for findings in &mut self.findings {
            unread.unread_chunks.append(&mut findings.unread_chunks);
            unread.unread_lists.append(&mut findings.unread_lists);
        }
        let late: std::collections::BTreeSet<_> = self.late.iter().collect();
        unread.unread_chunks.retain(|(hash, _)| !late.contains(hash));
        unread
    }

    pub fn add_to(self, evidence: &mut Evidence) {
        evidence.records.extend(self.records);
        evidence.findings.extend(self.findings);
        if let Some(placements) = self.placements {
            evidence.placements = placements;
        }
    }
}
