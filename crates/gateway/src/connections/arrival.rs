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

    /// Notes that the parser gets `bytes`, which came no earlier than `since`.
    pub fn note(&mut self, bytes: &[u8], since: Instant) {
        // No request begins in an empty line.
        if bytes.iter().all(|it| b"\r\n".contains(it)) {
            return;
        }
        let begins = |method: &&str| method.bytes().zip(bytes).all(|(a, b)| a == *b);
        let last = std::mem::replace(&mut self.last, since);
        self.request.get_or_insert_with(|| if METHODS.iter().any(begins) { since } else { last });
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
            arrival.note(&[before, if is_pipelined { early } else { b"\r\n" }].concat(), old);
            assert_eq!(arrival.of_request(), old);
            arrival.note_answer();
            arrival.note(if is_pipelined { b"" } else { early }, old);
            arrival.note(late, young);
            assert_eq!(arrival.of_request(), if cut == 0 { young } else { old }, "{cut}");
        }
    }
}

/// The empty line may also be the late end of an old head, which nothing here tells apart.
#[test]
#[should_panic(expected = "it is as old as the one before")]
fn known_issue_an_empty_line_before_a_request_makes_it_old() {
    let old = Instant::now();
    let (mut arrival, young) = (Arrival::since(old), old + std::time::Duration::from_secs(20));
    arrival.note(b"\r\nPOST / HTTP/1.1\r\n\r\n", young);
    assert_eq!(arrival.of_request(), young, "it is as old as the one before");
}
