//! When the first byte of a connection's next request may have come.
//!
//! The parser reads only for want of bytes. So a request begins either in the last bytes that were
//! read for the one before it, or in the first after that one's answer.

use std::time::Instant;

const METHODS: [&str; 7] = ["GET ", "HEAD ", "OPTIONS ", "POST ", "PUT ", "PATCH ", "DELETE "];

pub struct Arrival {
    /// The parser's last bytes came no earlier.
    last: Instant,
    /// Nor did the request that is being read or answered. No later byte changes this.
    request: Option<Instant>,
}

impl Arrival {
    pub fn since(opened: Instant) -> Arrival {
        Arrival { last: opened, request: None }
    }

    /// Says how many of `bytes`, which came no earlier than `since`, the parser is to get now.
    pub fn admit(&mut self, bytes: &[u8], since: Instant) -> usize {
        // No request begins in an empty line, but an old head may end there. So it goes alone.
        let empty = bytes.iter().take_while(|it| b"\r\n".contains(it)).count();
        if empty == bytes.len() || empty > 0 && self.request.is_none() {
            return empty;
        }
        let begins = |method: &&str| method.bytes().zip(bytes).all(|(a, b)| a == *b);
        let last = std::mem::replace(&mut self.last, since);
        self.request.get_or_insert_with(|| if METHODS.iter().any(begins) { since } else { last });
        bytes.len()
    }

    /// The date of the request whose head has been parsed.
    pub fn of_request(&mut self) -> Instant {
        *self.request.get_or_insert(self.last)
    }

    pub fn note_answer(&mut self) {
        self.request = None;
    }
}

#[test]
fn a_request_is_as_old_as_its_first_byte_wherever_it_is_cut() {
    let [opened, old, young] =
        [0, 20, 40].map(|it| Instant::now() + std::time::Duration::from_secs(it));
    let (before, next) = (&b"GET / HTTP/1.1\r\n\r\n"[..], b"POST /$delete HTTP/1.1\r\n\r\n{}");
    for cut in 0..=next.len() {
        for is_pipelined in [false, true] {
            let ((early, late), mut arrival) = (next.split_at(cut), Arrival::since(opened));
            arrival.admit(&[before, if is_pipelined { early } else { b"\r\n" }].concat(), old);
            assert_eq!(arrival.of_request(), old);
            arrival.note_answer();
            arrival.admit(if is_pipelined { b"" } else { early }, old);
            let taken = arrival.admit(late, young);
            arrival.admit(&late[taken..], young);
            assert_eq!(arrival.of_request(), if cut == 0 { young } else { old }, "{cut}");
        }
    }
}
