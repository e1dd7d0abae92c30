//! The command line. Each command has a file with its `Args` and its `run`.

mod backup;
mod bench;
mod call;
mod completions;
mod dataset;
mod explain;
mod faults;
mod found;
mod get;
mod host;
mod init;
mod issue;
mod lifecycle;
mod load;
mod load_worker;
mod losses;
mod mirror;
mod orders;
mod peer;
mod peers;
mod pin;
mod put;
mod read_back;
mod regions;
mod replay;
mod report;
mod restore;
mod role;
mod roles;
mod rollout;
mod rotate;
mod run;
mod scenario_file;
mod sim;
mod slow;
mod space;
mod status;
mod sweep;
mod take_over;
mod takedown;
#[cfg(test)]
mod test_views;
mod token;
mod trace;
mod up;
mod vacate;

use crate::Program;
use lifecycle::{delete_role, resume, suspend};
use losses::{accept_loss, lost_chunks};
use orders::{declare, declare_lost, drain, remove, revoke};
use std::process::ExitCode;

/// A peer-to-peer runtime for fenced, replicated roles and content-addressed chunks.
#[derive(clap::Parser)]
#[command(name = "selvedge", version)]
pub(crate) struct Cli {
    #[command(subcommand)]
    command: Command,
}

macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant)]
        enum Command {
            $($variant($module::Args),)*
        }

        impl Cli {
            pub(crate) fn run(self, program: &Program) -> anyhow::Result<ExitCode> {
                match self.command {
                    $(Command::$variant(args) => $module::run(args, program),)*
                }
            }
        }
    };
}

// A command's help is the comment on its `Args`.
commands! {
    Up => up,
    Run => run,
    Init => init,
    Found => found,
    Issue => issue,
    Rotate => rotate,
    Backup => backup,
    Mirror => mirror,
    Token => token,
    Restore => restore,
    TakeOver => take_over,
    Vacate => vacate,
    Host => host,
    Peer => peer,
    Rollout => rollout,
    Put => put,
    Get => get,
    Dataset => dataset,
    Pin => pin,
    Takedown => takedown,
    Space => space,
    Call => call,
    Status => status,
    Slow => slow,
    Peers => peers,
    Regions => regions,
    Roles => roles,
    Role => role,
    Replay => replay,
    Explain => explain,
    Declare => declare,
    Suspend => suspend,
    Resume => resume,
    DeleteRole => delete_role,
    Drain => drain,
    Remove => remove,
    Revoke => revoke,
    DeclareLost => declare_lost,
    LostChunks => lost_chunks,
    AcceptLoss => accept_loss,
    Sim => sim,
    Sweep => sweep,
    Trace => trace,
    Bench => bench,
    Load => load,
    ReadBack => read_back,
    Faults => faults,
    Report => report,
    LoadWorker => load_worker,
    Completions => completions,
}
