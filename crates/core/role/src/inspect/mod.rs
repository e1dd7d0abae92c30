//! A role's state and turns, as an operator sees them.

/// A JSON object whose fields keep their order, and whose stored values keep every digit.
macro_rules! object {
    ($($name:literal: $value:expr),* $(,)?) => {
        $crate::inspect::json(&$crate::inspect::Object(&[$(($name, $crate::inspect::json(&$value))),*]))
    };
}

mod given;
mod keys;
mod records;
mod show;
mod turns;

pub use given::{Given, append, note_input};
pub use records::{changes, is_bookkeeping};
pub use show::show;
pub use turns::{deletes, input, replies};

use crate::Json;
use serde::{Serialize, Serializer};

struct Object<'a>(&'a [(&'static str, Json)]);

impl Serialize for Object<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

fn json(value: &(impl Serialize + ?Sized)) -> Json {
    serde_json::value::to_raw_value(value).expect("what is shown has only text for keys")
}
