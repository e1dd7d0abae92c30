//! Shows a role's value to `on_migrate` as a [`Value`], and loses nothing that a `Value` can't hold.

use super::error::within;
use super::json;
use super::role::Migrate;
use super::tree::Node;
use crate::engine::layout::Space;
use crate::{Context, Error, Result, Value, limits};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::{String, ToString};
use selvedge_types::Bytes;

const WHAT: &str = "the role's value";

/// Runs a migration on the role's value as plain JSON.
pub(crate) fn migrate(cx: &mut Context, from: u32, migration: Migrate) -> Result {
    // A role that has never stored anything is a new one.
    if cx.store.base.keys().all(|key| &key[..] >= Space::Lifecycle.prefix()) {
        return Ok(());
    }
    let stored = cx.store.get(Space::Value.prefix()).cloned();
    let (has_value, stored) = (stored.is_some(), stored.unwrap_or(Bytes::from_static(b"{}")));
    let mut old = parse(&stored)?;
    let stand_ins = stand_ins(&old);
    replace(&mut old, &stand_ins.iter().map(|(wide, float)| (*wide, &**float)).collect());
    let mut value: Value = json::decode(WHAT, old.render().as_bytes())?;
    let before = value.to_string();
    migration(cx, from, &mut value)?;
    let after = value.to_string();
    if !has_value && after == before {
        return Ok(());
    }
    let mut new = parse(after.as_bytes())?;
    replace(&mut new, &stand_ins.iter().map(|(wide, float)| (&**float, *wide)).collect());
    keep_untouched(&old, &parse(before.as_bytes())?, &mut new);
    let new = new.render();
    within(WHAT, new.len(), limits::VALUE_BYTES)?;
    cx.store.set(Bytes::from_static(Space::Value.prefix()), new.into());
    Ok(())
}

fn parse(json: &[u8]) -> Result<Node<'_>> {
    Node::parse(json).ok_or_else(|| Error::Crashed(alloc::format!("{WHAT} is not JSON")))
}

/// A `Value` has no integers beyond 64 bits. Each is shown as a float near it that nothing else in
/// the value equals, so it is recognised wherever the migration moves it.
fn stand_ins<'a>(value: &Node<'a>) -> BTreeMap<&'a str, String> {
    let (mut wide, mut taken) = (BTreeSet::new(), BTreeSet::new());
    value.each(&mut |node| {
        // The floats' bits rise with their size.
        let Some(bits) = node.text.parse::<f64>().ok().filter(|it| it.is_finite()) else { return };
        let fits = node.text.parse::<u64>().is_ok() || node.text.parse::<i64>().is_ok();
        match fits || node.text.contains(['.', 'e', 'E']) {
            true => taken.insert(bits.to_bits()),
            false => wide.insert((bits.to_bits(), node.text)),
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

fn replace(value: &mut Node, numbers: &BTreeMap<&str, &str>) {
    value.each_mut(&mut |node| {
        node.replacement = numbers.get(node.text).map(|other| other.to_string().into());
    });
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
