//! A trace as one web page that needs nothing else.

use super::{END, Header};
use crate::Error;
use selvedge_scenario::{Scenario, Topology};
use serde_json::json;
use std::io::BufRead;

/// Draws a trace's faults, views, generations and violations. It does not replay the run, so any
/// build can draw any trace.
pub fn timeline(trace: &mut dyn BufRead) -> Result<String, Error> {
    let header = Header::read(trace)?;
    let scenario = Scenario::parse(&header.scenario)?;
    let topology = Topology::new(&scenario, header.seed);
    let (mut lines, mut end) = (Vec::new(), 0);
    let (mut is_whole, mut bytes) = (false, Vec::new());
    for number in 3.. {
        bytes.clear();
        trace.read_until(b'\n', &mut bytes)?;
        // A trace may have been cut short within a line.
        let Some(line) = bytes.strip_suffix(b"\n") else { break };
        let line = String::from_utf8_lossy(line.strip_suffix(b"\r").unwrap_or(line));
        let malformed = || Error::Trace(format!("line {number} is malformed"));
        let [at, name, text] = line.splitn(3, '\t').collect::<Vec<_>>()[..] else {
            return Err(malformed());
        };
        let at: u64 = at.parse().map_err(|_| malformed())?;
        end = end.max(at);
        is_whole = text == END;
        if !(is_whole || text.starts_with("digest ") || text.starts_with("step ")) {
            lines.push((at, name.to_owned(), text.to_owned()));
        }
    }
    let sites: Vec<_> = (0..scenario.most_peers()).map(|peer| topology.site_of(peer)).collect();
    // JavaScript's numbers can't hold every seed.
    let seed = header.seed.to_string();
    let data = json!({
        "name": scenario.name, "seed": seed, "header": header, "sites": sites, "end": end, "lines": lines,
        "isWhole": is_whole,
    });
    // Without a `<`, no text in the trace can end the element that holds it.
    let data = data.to_string().replace('<', "\\u003c");
    Ok(format!(
        include_str!("page.html"),
        style = concat!(include_str!("theme.css"), include_str!("page.css")),
        read = include_str!("read.js"),
        draw = include_str!("draw.js"),
        data = data,
    ))
}
