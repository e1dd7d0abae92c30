//! A program that could lose a stored value does not compile, and is told what to write.

use std::{fs, path::Path, process::Command};

const HEAD: &str = "#![allow(unused)] use selvedge::*; use std::collections::*; fn main() {}
    #[derive(Default, serde::Serialize, serde::Deserialize)] struct Plain { n: u8 }
    #[stored] #[derive(Default, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)] struct Open { n: u8 }";

const UNMARKED: &str = "`Plain` is not a stored type: write `#[selvedge::stored]` above it";
const NOT_CLOSED: &str = "`Open` must be closed here: write `#[selvedge::stored(closed)]` above it";

/// Types, and what the first error says.
const TYPES: &[(&str, &str)] = &[
    (r#"#[role(kind = "a")] impl Plain { pub fn get(&self) -> u8 { self.n } }"#, UNMARKED),
    ("#[stored] struct A { all: Vec<Option<Plain>> }", UNMARKED),
    ("#[stored] enum A { One(Plain) }", UNMARKED),
    ("#[stored] struct A { all: BTreeSet<Open> }", NOT_CLOSED),
    ("#[stored] struct A { all: HashMap<Open, u8> }", NOT_CLOSED),
    ("#[stored(closed)] struct A { part: Option<Open> }", NOT_CLOSED),
    ("#[stored(closed)] enum A { One(Open) }", NOT_CLOSED),
    (
        r#"#[stored] #[serde(from = "Open")] struct A(u8);
        impl From<Open> for A { fn from(it: Open) -> A { A(it.n) } }"#,
        NOT_CLOSED,
    ),
    (
        "#[stored] struct A { #[serde(skip)] n: u8 }",
        "`#[serde(skip)]` could lose stored data: remove",
    ),
    ("#[stored] struct A { #[cfg_attr(all(), serde(default, skip))] n: u8 }", "`#[serde(skip)]`"),
    ("#[stored] enum A { One, #[serde(skip)] Two }", "`#[serde(skip)]`"),
    ("#[stored] struct A(u8, #[serde(skip_serializing)] u8);", "`#[serde(skip_serializing)]`"),
    ("#[stored] enum A { One { #[serde(skip_deserializing)] n: u8 } }", "skip_deserializing)]`"),
    ("#[stored] enum A { One, #[serde(other)] Two }", "`#[serde(other)]` could lose stored data"),
    ("#[stored] struct A { #[serde(flatten)] part: Open }", "write the inner type's fields here"),
    (r#"#[stored] #[serde(tag = "t")] struct A {}"#, "make it an enum with one variant"),
    ("#[stored] #[serde(deny_unknown_fields)] struct A {}", "write `#[stored(closed)]` in place"),
    ("#[stored] #[derive(Clone, Copy)] struct A {}", "remove `Copy`, or write `#[stored(closed)]`"),
    ("#[stored] struct A { rest: u8 }", r#"write `#[serde(rename = "rest")]` on it"#),
    ("#[stored] struct A { #[stored(closed)] n: u8 }", "a field takes only `#[stored(foreign)]`"),
    ("#[stored(open)] struct A {}", "expected `closed`, `removed` or `crate`"),
];

/// Methods through which an unmarked type would leave a turn.
const METHODS: &[&str] = &[
    "fn a(&self, plain: Plain) {}",
    "fn a(&self) -> Result<Plain> { todo!() }",
    r#"fn a(&self) { const ALL: Map<u8, Plain> = Map::new("all"); }"#,
    r#"fn a(&self, cx: &mut Context) { cx.send_outside("log", &Plain::default()) }"#,
    r#"async fn a(cx: Flow<'_, Self>) { cx.step("a", |_, _| Ok(Plain::default())); }"#,
    r#"async fn a(cx: Flow<'_, Self>) { cx.step_with("a", Plain::default(), |_, _, _| Ok(())); }"#,
    r#"async fn a(cx: Flow<'_, Self>) { cx.outside::<Plain>("log", &()); }"#,
    r#"async fn a(cx: Flow<'_, Self>) { cx.call(Call::<Plain>::untyped("b", 0, "c", &())); }"#,
];

/// Steps that capture something, and what the first error says.
const CAPTURES: &[(&str, &str)] = &[
    (r#"cx.step("a", |me, _| Ok(me.n + n));"#, "A step can't capture. Write `step_with(name, "),
    (r#"cx.step("a", move |_, _| Ok(n));"#, "A step can't capture. Write `step_with(name, "),
    (r#"cx.step_with("a", 1, |_, _, m| Ok(m + n));"#, "Put the value in its input: `step_with("),
];

#[test]
fn the_first_error_says_what_to_write() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let package = Path::new(env!("CARGO_TARGET_TMPDIR")).join("compile-errors");
    let programs = package.join("src/bin");
    _ = fs::remove_dir_all(&programs);
    fs::create_dir_all(&programs).unwrap();
    let manifest = format!(
        r#"package = {{ name = "cases", edition = "2024" }}
        workspace = {{}}
        [dependencies]
        selvedge = {{ package = "selvedge-role", path = {here:?}, features = ["std"] }}
        serde = "1""#
    );
    fs::write(package.join("Cargo.toml"), manifest).unwrap();
    fs::copy(here.join("../../../Cargo.lock"), package.join("Cargo.lock")).unwrap();

    let types = TYPES.iter().map(|(code, error)| (code.to_string(), *error));
    let role =
        |method: &&str| (format!(r#"#[role(kind = "a")] impl Open {{ {method} }}"#), UNMARKED);
    let step = |&(step, error)| {
        (role(&&*format!("async fn a(cx: Flow<'_, Self>, n: u8) {{ {step} }}")).0, error)
    };
    let methods = METHODS.iter().map(role).chain(CAPTURES.iter().map(step));
    let cases: Vec<_> = types.chain(methods).collect();
    for (number, (code, _)) in cases.iter().enumerate() {
        fs::write(programs.join(format!("case{number}.rs")), format!("{HEAD}\n{code}")).unwrap();
    }
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args("check --offline --keep-going --color=never --target-dir=target".split(' '));
    let errors = String::from_utf8(cargo.current_dir(&package).output().unwrap().stderr).unwrap();
    let unclear = cases.iter().enumerate().filter_map(|(number, (code, expected))| {
        let place = format!("--> src/bin/case{number}.rs");
        let first = errors.split("\nerror").skip(1).find(|it| it.contains(&place));
        (!first.is_some_and(|it| it.contains(expected))).then(|| format!("{code}\n  {first:?}\n"))
    });
    let unclear: String = unclear.collect();
    assert!(unclear.is_empty(), "{errors}\n{unclear}");
}
