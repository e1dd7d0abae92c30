//! A role for the promises that a list can't show: large replies, exact values, and a role's chunks.

use selvedge::{Duration, Flow, Hash, List, Result, reject, role, stored};

/// Large enough for a gateway to count the reply against its budget.
const PROCLAMATION_BYTES: usize = 200_000;

#[stored]
#[derive(Default)]
pub struct Clerk {
    proclamations: u64,
    float: f64,
    integer: i128,
}

#[role(kind = "clerk")]
impl Clerk {
    pub fn proclaim(&mut self) -> String {
        self.proclamations += 1;
        "!".repeat(PROCLAMATION_BYTES)
    }

    pub fn proclamations(&self) -> u64 {
        self.proclamations
    }

    /// Takes the float as bits, so that it may be one that JSON can't hold.
    pub fn keep(&mut self, bits: u64, integer: i128) {
        (self.float, self.integer) = (f64::from_bits(bits), integer);
    }

    pub fn kept(&self) -> (u64, i128) {
        (self.float.to_bits(), self.integer)
    }

    /// Holds a chunk across a turn, and then keeps nothing of it.
    pub async fn measure(cx: Flow<'_, Self>, hash: Hash) -> Result<usize> {
        let bytes = cx.get(hash).await?;
        cx.sleep(Duration::from_millis(10)).await?;
        Ok(bytes.map_or(0, |bytes| bytes.len()))
    }

    /// Holds a chunk until `list/gate` has taken its length, which a suspension puts off.
    pub async fn borrow(cx: Flow<'_, Self>, hash: Hash) -> Result<usize> {
        let length = cx.get(hash).await?.map_or(0, |bytes| bytes.len());
        let value = serde_json::value::to_raw_value(&length).map_err(reject)?;
        cx.call(List::at("gate").append(value)).await?;
        Ok(length)
    }

    /// Stores a chunk under the role's own pin.
    pub async fn publish(cx: Flow<'_, Self>, text: String) -> Result<Hash> {
        let pin = cx.create_pin("published").await?;
        cx.put_pinned(pin, text.into_bytes()).await
    }

    pub async fn retract(cx: Flow<'_, Self>) -> Result {
        let pin = cx.create_pin("published").await?;
        cx.drop_pin(pin).await
    }
}
