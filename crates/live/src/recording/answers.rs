//! What the core asks in the middle of a call: of its keyring, and of the sandbox for reads.
//!
//! Only the answers are kept. That of a cipher is its mask for one datagram, which gives no key.

use selvedge_net::datagram::{Cipher, Keyring, Nonce, Pass, TAG_BYTES};
use selvedge_role::{Read, Registry, Sandbox};
use selvedge_types::net::{Access, Card};
use selvedge_types::operation::RoleError;
use selvedge_types::{Bytes, RoleId};
use serde::{Serialize, de::DeserializeOwned};
use std::cell::Cell;
use std::sync::Arc;

#[derive(Default)]
enum Tape {
    /// No call is running.
    #[default]
    Off,
    Writing(Vec<u8>),
    Reading(Bytes),
}

thread_local! {
    static TAPE: Cell<Tape> = const { Cell::new(Tape::Off) };
    static SANDBOX: Cell<Option<Sandbox>> = const { Cell::new(None) };
}

/// Runs `call`, and also gives the answers that it got.
pub fn note<T>(sandbox: Option<Sandbox>, call: impl FnOnce() -> T) -> (T, Bytes) {
    SANDBOX.set(sandbox);
    TAPE.set(Tape::Writing(Vec::new()));
    let returned = call();
    let Tape::Writing(answers) = TAPE.take() else { unreachable!("calls don't nest") };
    (returned, answers.into())
}

/// Runs `call` with the answers that it once got.
pub fn repeat<T>(answers: Bytes, call: impl FnOnce() -> T) -> T {
    SANDBOX.set(None);
    TAPE.set(Tape::Reading(answers));
    let returned = call();
    TAPE.take();
    returned
}

/// In a replay, a question that has no answer on record gets the default.
fn ask<T: Default + Serialize + DeserializeOwned>(live: impl FnOnce() -> Option<T>) -> T {
    let (answer, tape) = match TAPE.take() {
        Tape::Off => (live().unwrap_or_default(), Tape::Off),
        Tape::Writing(answers) => {
            let answer = live().unwrap_or_default();
            let answers = postcard::to_extend(&answer, answers).expect("an answer is only bytes");
            (answer, Tape::Writing(answers))
        }
        Tape::Reading(answers) => {
            let (answer, rest) = postcard::take_from_bytes(&answers).unwrap_or_default();
            (answer, Tape::Reading(answers.slice_ref(rest)))
        }
    };
    TAPE.set(tape);
    answer
}

/// Has every question pass through here. A replay has no `keyring`.
pub fn tap(
    registry: Registry,
    card: Card,
    keyring: Option<Arc<dyn Keyring>>,
) -> (Registry, Arc<dyn Keyring>) {
    (registry.with_sandbox(sandbox), Arc::new(TappedKeyring { card, keyring }))
}

fn sandbox(role: &RoleId, read: Read) -> Option<Result<Bytes, RoleError>> {
    let (mut read, mut result) = (Some(read), None);
    let is_given_up: bool = ask(|| {
        result = SANDBOX.get()?(role, read.take()?);
        Some(result.is_none())
    });
    read.filter(|_| !is_given_up).map(|read| read()).or(result)
}

struct TappedKeyring {
    card: Card,
    keyring: Option<Arc<dyn Keyring>>,
}

impl Keyring for TappedKeyring {
    fn card(&self) -> &Card {
        &self.card
    }

    fn agree(&self, theirs: &Card, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>> {
        tap_cipher(self.keyring.as_ref().and_then(|it| it.agree(theirs, sealing, opening)))
    }

    fn access(&self, token: &[u8; 32]) -> Option<Access> {
        ask(|| Some(self.keyring.as_ref()?.access(token)))
    }

    fn admit(&self, pass: &Pass, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>> {
        tap_cipher(self.keyring.as_ref().and_then(|it| it.admit(pass, sealing, opening)))
    }

    fn draw(&self) -> u32 {
        ask(|| Some(self.keyring.as_ref()?.draw()))
    }
}

struct TappedCipher(Option<Arc<dyn Cipher>>);

fn tap_cipher(cipher: Option<Arc<dyn Cipher>>) -> Option<Arc<dyn Cipher>> {
    ask(|| Some(cipher.is_some())).then(|| Arc::new(TappedCipher(cipher)) as _)
}

fn xor(text: &mut [u8], mask: &[u8]) {
    text.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

/// Changes `text` as `change` does, or once did. What a failed one leaves is not kept, since that
/// could be the mask of a datagram that is yet to be sent.
fn masked<T: Serialize + DeserializeOwned>(
    text: &mut [u8],
    change: impl FnOnce(&mut [u8]) -> Option<T>,
) -> Option<T> {
    let answer: Option<(T, Bytes)> = ask(|| {
        let mut mask = text.to_vec();
        let result = change(&mut mask)?;
        xor(&mut mask, text);
        Some(Some((result, mask.into())))
    });
    answer.inspect(|(_, mask)| xor(text, mask)).map(|(result, _)| result)
}

impl Cipher for TappedCipher {
    fn seal(&self, nonce: Nonce, header: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES] {
        masked(text, |text| Some(self.0.as_ref()?.seal(nonce, header, text))).unwrap_or_default()
    }

    fn open(&self, nonce: Nonce, header: &[u8], sealed: &mut [u8]) -> bool {
        masked(sealed, |text| self.0.as_ref()?.open(nonce, header, text).then_some(())).is_some()
    }
}
