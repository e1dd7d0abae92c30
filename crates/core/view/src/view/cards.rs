//! The public keys with which members seal datagrams for each other.

use super::draft::{Applied, Draft, require};
use selvedge_types::Incarnation;
use selvedge_types::net::Card;

impl Draft<'_> {
    pub fn list_card(&mut self, name: &str, incarnation: Incarnation, card: &Card) -> Applied {
        require(self.body.header.rules >= 4, "the fabric's rules are too old for this edit")?;
        let peer = self.body.find(name).map_err(|_| "no such member")?;
        let member = self.listed(peer, incarnation)?;
        // So the version of an admission names its keys.
        require(member.admitted == self.version(), "only an admission lists a card")?;
        self.change_member(peer, |member| member.card = Some(card.clone().into()));
        Ok(())
    }
}
