//! Selvedge's scenario files, load, checkers and reports.
