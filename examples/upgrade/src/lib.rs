//! Two builds of one program. The second adds a field to a role and to its records, and a kind of role.
//!
//! To test your own upgrade so, depend on your last release under another name.

pub mod last_week;
pub mod this_week;
