//! A NAT as its users meet it: only what answers a recent flow from inside gets in.
//!
//! It rewrites no address.

use super::packet::{Flow, Header, Kind};
use selvedge_types::{Duration, Table, Time};

pub struct Nat {
    timeout: Duration,
    /// The flows from inside, with when each is forgotten.
    flows: Table<Flow, Time>,
    next_sweep: Time,
}

impl Nat {
    pub fn new(timeout: Duration) -> Nat {
        Nat { timeout, flows: Table::default(), next_sweep: Time(0) }
    }

    /// Whether a packet may leave. One of a forgotten connection would leave by another port, which
    /// the other end does not know.
    pub fn lets_out(&mut self, now: Time, header: &Header) -> bool {
        if now >= self.next_sweep {
            self.next_sweep = now + self.timeout;
            self.flows.retain(|_, until| now < *until);
        }
        if header.kind == Kind::Opening {
            self.flows.insert(header.flow, now + self.timeout);
        }
        self.renew(now, header.flow)
    }

    pub fn lets_in(&mut self, now: Time, header: &Header) -> bool {
        self.renew(now, header.flow.reversed())
    }

    fn renew(&mut self, now: Time, flow: Flow) -> bool {
        let known = self.flows.get_mut(&flow).filter(|until| now < **until);
        known.map(|until| *until = now + self.timeout).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_answers_get_in_and_an_idle_connection_is_reset() {
        let (from, to) = ("10.0.0.3:5000".parse().unwrap(), "10.0.64.3:7400".parse().unwrap());
        let flow = Flow { from, to, is_udp: false };
        let out = |kind| Header { flow, kind };
        let back = |kind| Header { flow: flow.reversed(), kind };
        let (mut nat, at) = (Nat::new(Duration::from_secs(30)), |s: u64| Time(s * 1_000_000_000));
        assert!(!nat.lets_in(at(0), &back(Kind::Opening)));
        assert!(nat.lets_out(at(1), &out(Kind::Opening)));
        assert!(nat.lets_in(at(30), &back(Kind::Segment(1))));
        assert!(nat.lets_out(at(59), &out(Kind::Segment(1))));
        assert!(!nat.lets_in(at(89), &back(Kind::Segment(1))));
        assert!(!nat.lets_out(at(89), &out(Kind::Segment(7))));
        let reset = Header::of(&out(Kind::Segment(7)).reset().unwrap()).unwrap();
        assert_eq!((reset.flow, reset.kind), (flow.reversed(), Kind::Reset));
    }
}
