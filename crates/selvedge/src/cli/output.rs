//! Prints a result as JSON or as text.

use anyhow::{Context, Result};
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use std::io::Write;

/// Standard output, in the form that the user asked for.
#[derive(Clone, Copy)]
pub struct Output {
    /// Whether `--json` was given.
    pub json: bool,
}

impl Output {
    /// Prints `value`, or the lines that `text` gives.
    pub fn print(self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        self.print_verbatim(value, &if self.json { String::new() } else { printable(&text()) })
    }

    /// The same, for text that other programs read and that is safe on a terminal.
    pub(crate) fn print_verbatim(self, value: &impl Serialize, text: &str) -> Result<()> {
        let text = if self.json { &serde_json::to_string(value)? } else { text };
        if !text.is_empty() {
            writeln!(std::io::stdout(), "{}", text.trim_end())
                .context("can't write to standard output")?;
        }
        Ok(())
    }

    /// Whether `error` says that the output's reader has gone, which is no mistake in the command.
    pub(crate) fn is_lost(error: &anyhow::Error) -> bool {
        error.downcast_ref().map(std::io::Error::kind) == Some(std::io::ErrorKind::BrokenPipe)
    }

    /// Reports an error on standard error, and as the one JSON object if that was asked for.
    /// Either stream may be closed, and the exit code then says all.
    pub(crate) fn fail(self, error: &anyhow::Error) {
        let text = format!("{error:#}");
        let _ = writeln!(std::io::stderr(), "error: {}", printable(&text));
        let _ = self.print(&serde_json::json!({ "error": text }), String::new);
    }
}

/// Names and errors come from other people, and must not steer the terminal.
pub(crate) fn printable(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n', "\u{fffd}")
}

/// Aligned columns. An empty `header` gives none.
pub(crate) fn table<const N: usize>(
    header: &[&str],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).add_rows(rows);
    if !header.is_empty() {
        table.set_header(header);
    }
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// A size, such as `1.50 GiB`.
pub(crate) fn bytes(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}

/// A bar on standard error, which shows only on a terminal.
pub(crate) fn progress(bytes: Option<u64>) -> ProgressBar {
    let template = match bytes {
        Some(_) => "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}",
        None => "{spinner} {bytes} {bytes_per_sec}",
    };
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    bytes.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style)
}
