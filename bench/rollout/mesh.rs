//! The program that `python3 -m bench.rollout` ships. `MESH_BUILD` picks a build as it is compiled.
//!
//! `spins` never returns from a write, `migrates` raises the index's version and panics, and
//! `dies` can't start a peer. Any other is sound.

use selvedge::{Bytes, Context, Flow, Map, OutsideEffect, Program, Result, role, stored};
use std::process::ExitCode;

const BUILD: &str = match option_env!("MESH_BUILD") {
    Some(it) => it,
    None => "first",
};
const SIZES: Map<u64, u64> = Map::new("sizes");

macro_rules! index {
    ($name:ident, $version:literal) => {
        #[stored]
        #[derive(Default)]
        struct $name {
            changes: u64,
        }

        #[role(kind = "index", version = $version)]
        impl $name {
            pub fn record(&mut self, cx: &mut Context, file: u64) -> (u64, String) {
                assert!(BUILD != "migrates", "a bad build");
                while std::hint::black_box(BUILD) == "spins" {}
                self.changes += 1;
                SIZES.insert(cx, &file, &self.changes);
                (self.changes, BUILD.into())
            }

            /// It panics if the origin states no parts.
            pub async fn fetch(cx: Flow<'_, Self>, file: u64) -> Result<u64> {
                let parts: u64 = cx.outside("origin", &file).await?;
                cx.step_with("divide", (file, parts), |_, cx, (file, parts)| {
                    Ok(SIZES.get(cx, &file)?.unwrap_or(0) / parts)
                })
            }
        }
    };
}

index!(Index, 1);
index!(Migrated, 2);

/// The answer is in a file that only the live peers can see.
fn origin(_: &OutsideEffect) -> Result<Bytes, String> {
    let path = std::env::var("MESH_ORIGIN").map_err(|it| it.to_string())?;
    std::fs::read(path).map(Into::into).map_err(|it| it.to_string())
}

fn main() -> ExitCode {
    let program = Program::new().resource("origin", origin);
    match BUILD {
        "dies" if std::env::args().nth(1).as_deref() == Some("peer") => ExitCode::FAILURE,
        "migrates" => program.role::<Migrated>().main(),
        _ => program.role::<Index>().main(),
    }
}
