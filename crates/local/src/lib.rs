//! Starts Selvedge peers as processes and runs scenarios on them.
