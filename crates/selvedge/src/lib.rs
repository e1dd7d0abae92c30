//! A peer-to-peer runtime for fenced, replicated roles and content-addressed chunks.

mod commands;
mod program;

pub use program::Program;
