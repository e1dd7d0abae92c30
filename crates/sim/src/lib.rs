//! Selvedge's deterministic simulator.
