//! The stock program calls a user's role as the user's own program does.

mod support;

use selvedge::{Program, role, stored};
use serde_json::{Value, json};
use std::process::{Command, ExitCode};
use support::Fabric;

#[stored]
#[derive(Default)]
struct Till {
    sales: u64,
}

#[role(kind = "till")]
impl Till {
    pub fn sell(&mut self) -> u64 {
        self.sales += 1;
        self.sales
    }

    pub fn sales(&self) -> u64 {
        self.sales
    }
}

fn main() -> ExitCode {
    if std::env::var_os("SELVEDGE_DIR").is_some()
        || std::env::args().nth(1).as_deref() == Some("peer")
    {
        return Program::new().role::<Till>().main();
    }
    let program = std::env::current_exe().unwrap().to_str().unwrap().to_owned().leak();
    let fabric = Fabric::up(program, &["--peers=3"]);
    let call = |words: &[&str]| {
        let mut stock = Command::new(env!("CARGO_BIN_EXE_selvedge"));
        stock.env_clear().env("SELVEDGE_DIR", fabric.path("fabric"));
        let output = stock.args(["call", "--json", "till/a"]).args(words).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr).into_owned();
        serde_json::from_slice::<Value>(&output.stdout).unwrap_or(error.into())
    };
    assert_eq!(call(&["sales"]), json!({ "generation": 0, "result": 0 }));
    assert_eq!(call(&["sales", "--key", "once"]), json!({ "generation": 0, "result": 0 }));
    let reader = fabric.path("fabric/fabric/read.toml");
    let seed = fabric.peer(0)["address"].as_str().unwrap();
    let as_reader = |method| call(&[method, "--client", reader.to_str().unwrap(), "--seed", seed]);
    assert_eq!(as_reader("sales"), json!({ "generation": 0, "result": 0 }));
    assert!(as_reader("sell").to_string().contains("token"), "{}", as_reader("sell"));
    assert_eq!(fabric.json(&["roles", "till", "--stored"])["roles"], json!([]));
    for _ in 0..2 {
        assert_eq!(call(&["sell", "--key", "once"])["result"], 1);
    }
    assert_eq!(call(&["sales"])["result"], 1);
    fabric.json(&["suspend", "till/a"]);
    assert!(call(&["sell"]).to_string().contains("suspended"));
    ExitCode::SUCCESS
}
