//! What a failed test leaves of its fabric.

use super::Fabric;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, thread};

/// How many lines of each log the test's output gets.
const SHOWN_LINES: usize = 15;

impl Fabric {
    /// Keeps what the fabric says of itself, and every log, in `target/tmp/failed/TEST`.
    ///
    /// This runs during a panic, where another would abort the program, so it passes over errors.
    pub(super) fn keep_evidence(&self) {
        let test = thread::current().name().unwrap_or("unnamed").replace("::", "-");
        // A test may have several fabrics. The name of a temporary folder begins with a dot.
        let own =
            self.home.path().file_name().unwrap_or_default().to_string_lossy().replace('.', "");
        let kept = Path::new(env!("CARGO_TARGET_TMPDIR")).join("failed").join(test).join(own);
        let _ = fs::create_dir_all(&kept);
        eprintln!("The fabric's status and logs are in {}", kept.display());

        let status = printed(&mut self.command(&["status"]));
        eprintln!("--- status\n{status}");
        let _ = fs::write(kept.join("status"), status);
        let peers = printed(&mut self.command(&["peers", "--json"]));
        let _ = fs::write(kept.join("peers.json"), peers);

        let first = entries(&self.path("fabric/fabric")).map(|it| (it.join("log"), it));
        for (log, name) in first.chain(entries(self.later_logs.path()).map(|it| (it.clone(), it))) {
            let (Ok(bytes), Some(name)) = (fs::read(log), name.file_name()) else { continue };
            let _ = fs::write(kept.join(name).with_added_extension("log"), &bytes);
            let text = String::from_utf8_lossy(&bytes);
            let lines = Vec::from_iter(text.lines());
            let end = &lines[lines.len().saturating_sub(SHOWN_LINES)..];
            eprintln!("--- {}\n{}", name.display(), end.join("\n"));
        }
    }
}

fn printed(command: &mut Command) -> String {
    match command.output() {
        Ok(output) => String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
        Err(error) => error.to_string(),
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let mut paths =
        Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()));
    paths.sort();
    paths.into_iter()
}
