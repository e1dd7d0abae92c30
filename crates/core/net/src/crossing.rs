//! Which frames go by trunk between distant sites.

/// A way of crossing between distant sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Crossing {
    /// Only requests and answers for a peer to which no link is open.
    #[default]
    Direct,
    /// Everything but failure detection and views.
    Trunks,
    /// Bodies, and whatever is for a peer to which no link is open.
    Mixed,
}

impl Crossing {
    /// The environment variable by which a live process chooses.
    pub const VARIABLE: &str = "SELVEDGE_CROSSING";

    /// The way with this name, or the default.
    pub fn named(name: Option<&str>) -> Crossing {
        match name {
            Some("direct") => Crossing::Direct,
            Some("trunks") => Crossing::Trunks,
            Some("mixed") => Crossing::Mixed,
            _ => Crossing::default(),
        }
    }
}
