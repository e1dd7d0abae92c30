//! A table of when each client ended each stage, and how its requests went.

use crate::load::Share;
use selvedge_scenario::{End, Kind, SiteRecord, TIMEOUT};
use selvedge_types::Time;
use std::path::Path;

const HEADER: &str =
    "site,part,preloaded_s,answered_s,read_back_s,kind,sent,failed,p50_ms,p99_ms\n";

/// A row for each client and kind. Times count from the load's start, and the stranded are in it.
#[derive(Default)]
pub struct Table(String);

impl Table {
    pub fn add(&mut self, share: &Share) {
        let since_start = |at: Time| (at.0 as f64 - share.start.0 as f64) / 1e9;
        for SiteRecord { site, part, requests, .. } in &share.records {
            let answered = requests.iter().map(|it| it.ended()).max().unwrap_or(share.start);
            let [preloaded, answered, read_back] =
                [share.preloaded, answered, share.end].map(since_start);
            let client =
                format!("{site},{},{preloaded:.3},{answered:.3},{read_back:.3}", part.index);
            for kind in Kind::ALL {
                let of_kind = || requests.iter().filter(|request| request.kind == kind);
                let mut micros = Vec::from_iter(of_kind().map(|request| match request.end {
                    End::Ok => request.latency_us,
                    _ => TIMEOUT.as_micros() as u32,
                }));
                micros.sort_unstable();
                let (sent, failed) =
                    (micros.len(), of_kind().filter(|it| it.end != End::Ok).count());
                if sent > 0 {
                    let ms = |percent: usize| {
                        f64::from(micros[(sent * percent).div_ceil(100) - 1]) / 1e3
                    };
                    let (name, p50, p99) = (kind.name(), ms(50), ms(99));
                    self.0 += &format!("{client},{name},{sent},{failed},{p50:.1},{p99:.1}\n");
                }
            }
        }
    }

    pub fn write(&self, path: &Path) -> std::io::Result<()> {
        std::fs::write(path, [HEADER, &self.0].concat())
    }
}
