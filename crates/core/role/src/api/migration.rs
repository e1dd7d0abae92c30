//! Shows a role's value to `on_migrate` as a [`Value`], and loses nothing that a `Value` can't hold.

use super::atoms::{atoms, is_raw_mark, is_wide};
use super::error::within;
use super::json;
use super::role::Migrate;
use super::tree::{DEPTH, Node};
use crate::engine::layout::Space;
use crate::{Context, Error, Result, Value, limits};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::{String, ToString};
use selvedge_types::Bytes;

const WHAT: &str = "the role's value";

/// Runs a migration on the role's value as plain JSON.
pub(crate) fn migrate(cx: &mut Context, from: u32, migration: Migrate) -> Result {
    // A role that has never stored anything is a new one.
    if cx.store.base.keys().all(|key| &key[..] >= Space::Incidents.prefix()) {
        return Ok(());
    }
    let stored = cx.store.get(Space::Value.prefix()).cloned();
    let (has_value, stored) = (stored.is_some(), stored.unwrap_or(Bytes::from_static(b"{}")));
    let mut old = parse(&stored)?;
    let mut stand_ins = floats_for_wide_integers(&old);
    stand_ins.extend(strings_for_raw_json(&old));
    old.each_mut(&mut |node| node.replacement = stand_ins.get(node.text).cloned().map(Into::into));
    let mut value: Value = json::decode(WHAT, old.render().as_bytes())?;
    let before = value.to_string();
    let writes = cx.store.len();
    migration(cx, from, &mut value)?;
    check_no_stand_in(cx.store.values_since(writes), &stand_ins)?;
    let after = value.to_string();
    if !has_value && after == before {
        return Ok(());
    }
    let mut new = parse(after.as_bytes())?;
    keep_untouched(&old, &parse(before.as_bytes())?, &mut new);
    let new = put_back(&new.render(), &stand_ins);
    within(WHAT, new.len(), limits::VALUE_BYTES)?;
    cx.store.set(Bytes::from_static(Space::Value.prefix()), new.into());
    Ok(())
}

fn parse(json: &[u8]) -> Result<Node<'_>> {
    Node::parse(json).ok_or_else(|| Error::Crashed(format!("{WHAT} is not JSON")))
}

/// A `Value` has no integers beyond 64 bits. Each is shown as a float near it that nothing else in
/// the value equals, so it is recognised wherever the migration moves it.
fn floats_for_wide_integers<'a>(value: &Node<'a>) -> BTreeMap<&'a str, String> {
    let (mut wide, mut taken) = (BTreeSet::new(), BTreeSet::new());
    value.each(&mut |node| {
        // The floats' bits rise with their size.
        let Some(bits) = node.text.parse::<f64>().ok().filter(|it| it.is_finite()) else { return };
        match is_wide(node.text) {
            true => wide.insert((bits.to_bits(), node.text)),
            false => taken.insert(bits.to_bits()),
        };
    });
    let mut last = 0;
    let stand_in = |(nearest, text): (u64, &'a str)| {
        last = nearest.max(last + 1);
        while taken.contains(&last) {
            last += 1;
        }
        (text, Value::from(f64::from_bits(last)).to_string())
    };
    wide.into_iter().map(stand_in).collect()
}

/// Whatever else a `Value` can't hold is shown as a string that nothing else in the value equals.
fn strings_for_raw_json<'a>(value: &Node<'a>) -> impl Iterator<Item = (&'a str, String)> + use<'a> {
    let mut raw = BTreeSet::new();
    find_raw_json(value, 1, &mut raw);
    let strings = atoms(value.text.as_bytes()).map(|at| &value.text[at]);
    let strings = strings.filter(|it| !raw.is_empty() && it.starts_with('"'));
    let taken: BTreeSet<String> = strings.filter_map(|it| serde_json::from_str(it).ok()).collect();
    let names = (0u32..).map(|number| format!("raw JSON {number}"));
    raw.into_iter().zip(names.filter(move |it| !taken.contains(it)).map(|it| format!("{it:?}")))
}

fn find_raw_json<'a>(node: &Node<'a>, depth: usize, found: &mut BTreeSet<&'a str>) {
    let is_read = |text| serde_json::from_str::<Value>(text).is_ok();
    let has_name = |part: &Node<'a>| is_read(part.name) && !is_raw_mark(part.name);
    let is_held = match node.text.starts_with(['{', '[']) {
        true => depth < DEPTH && (!node.is_object() || node.parts.iter().all(has_name)),
        false => is_read(node.text),
    };
    match is_held {
        true => node.parts.iter().for_each(|part| find_raw_json(part, depth + 1, found)),
        false => drop(found.insert(node.text)),
    }
}

/// Only the role's value gets the originals back. Anywhere else, a stand-in would stay for good.
fn check_no_stand_in<'w>(
    written: impl Iterator<Item = &'w Bytes>,
    stand_ins: &BTreeMap<&str, String>,
) -> Result {
    let originals = BTreeMap::from_iter(
        stand_ins.iter().map(|(original, it)| (it.trim_matches('"'), original)),
    );
    for bytes in written.filter(|_| !originals.is_empty()) {
        // The JSON may lie within one of the engine's records, or within a string.
        let words = bytes.split(|byte| !byte.is_ascii_alphanumeric() && !b" .+-".contains(byte));
        if let Some(lost) = words.flat_map(str::from_utf8).find_map(|word| originals.get(word)) {
            return Err(Error::Crashed(format!(
                "a `Value` can't hold {lost:.80}, so it can't leave {WHAT} in `on_migrate`; move it in `on_start`"
            )));
        }
    }
    Ok(())
}

/// Replaces each stand-in by what it stands for.
fn put_back(json: &str, stand_ins: &BTreeMap<&str, String>) -> String {
    let originals = BTreeMap::from_iter(stand_ins.iter().map(|(original, it)| (&**it, *original)));
    let (mut whole, mut done) = (String::new(), 0);
    for at in atoms(json.as_bytes()) {
        if let Some(original) = originals.get(&json[at.clone()]) {
            whole.extend([&json[done..at.start], original]);
            done = at.end;
        }
    }
    whole + &json[done..]
}

/// A `Value` sorts names and rounds long decimals, so what the migration left alone keeps its text.
fn keep_untouched<'a>(old: &Node<'a>, before: &Node, new: &mut Node<'a>) {
    if before.text == new.text {
        new.replacement = Some(old.text.into());
    } else if old.is_object() && new.is_object() {
        let (old, before) = (old.by_name(), before.by_name());
        for part in &mut new.parts {
            if let (Some(old), Some(before)) = (old.get(part.name), before.get(part.name)) {
                keep_untouched(old, before, part);
            }
        }
    }
}
