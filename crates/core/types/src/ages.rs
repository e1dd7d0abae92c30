//! How long ago things happened, in a frame's body. Processes can compare spans, but not readings.

use crate::{Bytes, Duration, Time};
use alloc::vec::Vec;

/// How long before `now` each of `moments` was. Empty if there is none.
pub fn encode(now: Time, moments: impl IntoIterator<Item = Time>) -> Bytes {
    let put = |body, at| postcard::to_extend(&(now - at), body).expect("a span can be encoded");
    moments.into_iter().fold(Vec::new(), put).into()
}

/// The same moments by the receiver's clock, late by the frame's delay. Any further one is `now`.
pub fn decode(now: Time, mut body: &[u8]) -> impl FnMut() -> Time {
    move || {
        let age: Duration;
        (age, body) = postcard::take_from_bytes(body).unwrap_or_default();
        now.before(age)
    }
}

/// What follows the first `count` ages.
pub fn rest(body: &[u8], count: usize) -> &[u8] {
    (0..count)
        .fold(body, |body, _| postcard::take_from_bytes::<Duration>(body).unwrap_or_default().1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moments_keep_their_age_on_another_clock_and_any_body_decodes() {
        let body = encode(Time(100), [Time(70), Time(0)]);
        let mut next = decode(Time(50), &body);
        assert_eq!([next(), next(), next()], [Time(20), Time(0), Time(50)]);
        assert_eq!(decode(Time(50), &[0xff; 40])(), Time(50));
    }
}
