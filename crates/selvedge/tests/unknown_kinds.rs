//! The stock program calls and inspects a user's role as the user's own program does.

mod support;

use selvedge::{Program, role, stored};
use serde_json::{Value, json};
use std::process::{Command, ExitCode};
use support::{Fabric, assert_refused};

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

    pub fn guess(&mut self) {
        self.sales = std::process::id().into();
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
    let fabric =
        Fabric::up_with(program, &["--peers=3"], &[("SELVEDGE_PEER_RECORD_INPUTS", "recorded")]);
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
    metrics_count_by_kind(&fabric);
    any_program_captures_a_role_and_its_own_replays_it(&fabric);
    ExitCode::SUCCESS
}

fn metrics_count_by_kind(fabric: &Fabric) {
    let total = |name: &str| {
        let text = String::from_iter((0..3).map(|peer| fabric.get(peer, "/metrics").unwrap()));
        let name = format!("selvedge_kind_{name}_total{{kind=\"till\"}} ");
        text.lines().filter_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok()).sum::<f64>()
    };
    let (turns, errors) = (total("turns"), total("errors"));
    assert!(!fabric.run(&["call", "till/c", "sell", "7"]).status.success());
    assert!(total("turns") >= turns + 2.0 && total("seconds") > 0.0);
    assert_eq!(total("errors"), errors + 1.0);
}

fn any_program_captures_a_role_and_its_own_replays_it(fabric: &Fabric) {
    let stock = |words: &[&str]| {
        let mut stock = Command::new(env!("CARGO_BIN_EXE_selvedge"));
        stock.env_clear().env("SELVEDGE_DIR", "fabric").current_dir(fabric.path("")).args(words);
        stock
    };
    let text = |mut command: Command| {
        let output = command.output().unwrap();
        (
            output.status.code().unwrap(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    };
    let (_, shown) = text(stock(&["role", "show", "till/a"]));
    assert!(shown.starts_with("it is suspended\nvalue: {\"sales\":1}\n"), "{shown}");
    let refusal = (1, "error: till/a has no call 3 under way\n".into());
    assert_eq!(text(stock(&["role", "cancel", "till/a", "3"])), refusal);
    assert_eq!(text(stock(&["role", "capture", "till/a", "-o", "incident"])).0, 0);
    assert_refused(&mut stock(&["role", "capture", "till/a", "-o", "incident"]), "exists already");
    let mut as_writer =
        stock(&["role", "capture", "till/a", "-o", "x", "--client", "fabric/fabric/write.toml"]);
    assert_refused(
        as_writer.args(["--seed", fabric.peer(0)["address"].as_str().unwrap()]),
        "token",
    );
    assert_refused(&mut stock(&["replay", "incident"]), "does not run till/a");
    let replayed = fabric.json(&["replay", "incident", "--turn", "2"]);
    assert_eq!(replayed["steps"][1]["changes"], json!([{ "value": { "sales": 1 } }]));
    assert_eq!((&replayed["matched"], &replayed["state"]["suspended"]), (&json!(2), &json!(false)));

    assert_eq!(fabric.json(&["replay", "recorded"])["ok"], true);
    fabric.json(&["call", "till/b", "guess"]);
    fabric.json(&["role", "capture", "till/b", "-o", "guess"]);
    let (code, replayed) = text(fabric.command(&["replay", "guess"]));
    assert!(code == 1 && replayed.contains("the method depends on more than"), "{replayed}");
    let (code, replayed) = text(fabric.command(&["replay", "recorded"]));
    assert!(code == 1 && replayed.matches("the next differs").count() == 1, "{replayed}");

    let whole = std::fs::read(fabric.path("incident")).unwrap();
    std::fs::write(fabric.path("cut"), &whole[..whole.len() - 1]).unwrap();
    assert_refused(&mut fabric.command(&["replay", "cut"]), "cut short");
    assert_refused(&mut fabric.command(&["replay", "fabric/fabric.json"]), "a capture");
}
