//! Who may keep an answer, and for how long. No cache hears of a takedown, a drop or a dataset that
//! turns private, so each must soon ask again.

/// For a reader with a token.
pub const PRIVATE: &str = "private, no-cache";

/// For what anyone may read, and never changes. With no time at all, nginx would keep nothing, and
/// then answer each range with the whole file.
pub const PUBLIC: &str = "public, max-age=5, must-revalidate";

/// For what anyone may read, and may change at any time.
pub const CHANGING: &str = "public, no-cache";
