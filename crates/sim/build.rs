//! Lists the coverage marks in the core's source, so that a sweep can name those never reached.
//!
//! A mark exists only where it is reached, so no run can list the others. A packaged build has no
//! core beside it and lists none, which costs its users nothing: the marks are not in their code.

use std::collections::BTreeSet;
use std::{env, fs, io, path::Path};

/// The text up to the parenthesis that closes a call. It may choose between several names.
fn argument(rest: &str) -> &str {
    let mut depth = 1;
    let closes = |letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        depth == 0
    };
    rest.split(closes).next().unwrap_or_default()
}

fn scan(path: &Path, marks: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() && !path.ends_with("tests") {
        fs::read_dir(path)?.try_for_each(|entry| scan(&entry?.path(), marks))?;
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        let source = fs::read_to_string(path)?;
        for opening in [".mark(", "mark = Some("] {
            let arguments = source.split(opening).skip(1).map(argument);
            let names = arguments.flat_map(|argument| argument.split('"').skip(1).step_by(2));
            marks.extend(names.map(String::from));
        }
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let (core, mut marks) = (Path::new("../core"), BTreeSet::new());
    if core.join("peer").is_dir() {
        for entry in fs::read_dir(core)? {
            let source = entry?.path().join("src");
            if source.is_dir() {
                println!("cargo::rerun-if-changed={}", source.display());
                scan(&source, &mut marks)?;
            }
        }
    }
    let out = env::var_os("OUT_DIR").ok_or(io::ErrorKind::NotFound)?;
    fs::write(Path::new(&out).join("marks.rs"), format!("&{:?}", Vec::from_iter(marks)))
}
