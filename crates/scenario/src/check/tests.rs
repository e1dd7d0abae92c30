//! Each checker, shown to fail.
