//! `selvedge restore`: marks data folders as put back from a backup.

use crate::Program;
use anyhow::Result;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

/// Check and mark the data folders of an unpacked backup, on every host before it starts.
///
/// The fabric then skips the generations, effect numbers and pins that it may have used since the
/// backup, and refills a host whose archive is lost.
#[derive(clap::Args)]
pub struct Args {
    /// A data folder, or a folder above some, such as that of `host` or `up`.
    #[arg(long)]
    dir: PathBuf,
    /// Take folders that `backup` has not recorded. Their peers wait for `take-over`.
    // Opens an earlier release's archives, and snapshots after a disaster. Off, since nothing shows that
    // those are from one moment. Turn it on if they are all that you have. The gain is not measured. See
    // journal/decisions/views/a-backup-has-an-id.md.
    #[arg(long)]
    for_take_over: bool,
}

/// What a new history may have lost that had shut somebody out.
pub(super) const UNDONE: &str = "\
Orders that the folders lack are undone. Before you let clients in, repeat any of these:
  takedowns of chunks and files    selvedge takedown, selvedge dataset takedown
  retired versions                 selvedge dataset versions NAME, selvedge dataset retire
  dropped pins and deleted roles   selvedge pin list, selvedge pin drop, selvedge delete-role
  revoked and removed hosts        selvedge peers, selvedge revoke, selvedge remove
These are suspended until you open those that were not closed since:
  public datasets                  selvedge dataset list, selvedge dataset set NAME --public
  named tokens                     selvedge token list, selvedge token reinstate NAME";

pub fn run(Args { dir, for_take_over }: Args, _: &Program) -> Result<ExitCode> {
    let (folders, what) = if for_take_over {
        let next = "restored. Start all hosts, and give `selvedge take-over`";
        (selvedge_live::mark_for_take_over(&dir)?, next.into())
    } else {
        let (folders, backup) = selvedge_live::mark_restored(&dir)?;
        (folders, format!("restored from backup {backup:016x}"))
    };
    for folder in folders {
        writeln!(std::io::stdout(), "Marked {} as {what}.", folder.display())?;
    }
    writeln!(std::io::stdout(), "{UNDONE}")?;
    Ok(ExitCode::SUCCESS)
}
