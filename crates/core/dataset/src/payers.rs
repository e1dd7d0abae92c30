//! Says which token pays for each pin that an audit gives.
//!
//! Nobody records who brought a chunk. So a version that has outlived its parent has *shares*: how many
//! bytes of it each publisher has brought. A walk spreads its chunks over those.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use selvedge_types::Hash;
use selvedge_types::token::TokenId;

/// A named token, or else the fabric.
pub(crate) type Payer = Option<TokenId>;
pub(crate) type Shares = Vec<(Payer, u64)>;

#[derive(Debug, Default)]
pub(crate) struct Payers {
    /// The shares of the versions that are yet to come, by their numbers.
    later: VecDeque<(u64, Shares)>,
    /// What is left of this tree's. Its publisher pays for all beyond them.
    left: BTreeMap<Payer, u64>,
    publisher: Payer,
    /// The chunks under way, and what has been taken from a share for each.
    chosen: BTreeMap<Hash, (Payer, u64)>,
}

impl Payers {
    pub fn new(shares: Vec<(u64, Shares)>) -> Payers {
        Payers { later: shares.into(), ..Payers::default() }
    }

    /// Begins a tree. It gets the shares of any version before it that has been retired meanwhile.
    pub fn begin(&mut self, number: u64, publisher: Payer) {
        (self.publisher, self.left, self.chosen) = (publisher, BTreeMap::new(), BTreeMap::new());
        while let Some((_, shares)) = self.later.pop_front_if(|it| it.0 <= number) {
            for (payer, bytes) in shares {
                *self.left.entry(payer).or_default() += bytes;
            }
        }
    }

    /// Who pays for a chunk, which has so many `bytes` if that is known.
    pub fn of(&mut self, chunk: Hash, bytes: Option<u64>) -> Payer {
        if let Some(&(payer, _)) = self.chosen.get(&chunk) {
            return payer;
        }
        let largest = self.left.iter_mut().filter(|it| *it.1 > 0).max_by_key(|it| *it.1);
        let Some((&payer, left)) = largest else { return self.publisher };
        let taken = bytes.unwrap_or(0).min(*left);
        *left -= taken;
        self.chosen.insert(chunk, (payer, taken));
        payer
    }

    /// Notes what a chunk has turned out to cost.
    pub fn settle(&mut self, chunk: &Hash, bytes: u64) {
        if let Some((payer, taken)) = self.chosen.remove(chunk) {
            self.left.entry(payer).and_modify(|it| *it = (*it + taken).saturating_sub(bytes));
        }
    }
}
