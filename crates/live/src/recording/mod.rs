//! Keeps all that a peer's core is given, so that its run can be repeated.
//!
//! The core is a function of its start, of the calls that change it, and of what its keyring and
//! sandbox answer. A recording has those, and a digest of each call's outputs.

mod answers;
mod file;
mod replay;
mod start;

pub use replay::{Recording, Replayed, Sight};
pub use start::Start;

use anyhow::Result;
use selvedge_net::datagram::Keyring;
use selvedge_peer::{Input, Peer};
use selvedge_role::{Registry, Sandbox};
use selvedge_types::{Bytes, Duration, Now, Outputs, Probe, Time};
use serde::{Deserialize, Serialize};
use std::hash::Hasher;
use std::path::Path;
use std::sync::Arc;

/// Every way to change a core.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Call {
    Handle(Now, Input),
    Flush(Now),
    Sent(Time),
    BookUpload(Time, u32),
    WanBytes(u64, u64),
}

impl Call {
    /// Gives what the method returns, as a time.
    fn make(self, peer: &mut Peer, out: &mut Outputs) -> Time {
        match self {
            Call::Flush(now) => return peer.flush(now, out),
            Call::BookUpload(now, bytes) => return now + peer.book_upload(now, bytes),
            Call::Handle(now, input) => peer.handle(now, input, out),
            Call::Sent(now) => peer.on_sent(now),
            Call::WanBytes(sent, received) => peer.set_wan_bytes(sent, received),
        }
        Time(0)
    }
}

/// How the start or a call went. Each block of a recording has one, and then the next call, which
/// is so on file before it can end the process.
#[derive(Default, Serialize, Deserialize)]
struct Went {
    answers: Bytes,
    digest: u64,
}

fn digest(out: &Outputs, returned: Time) -> u64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
    out.hash_without_marks(&mut hasher);
    hasher.write_u64(returned.0);
    hasher.finish()
}

/// A core that nothing can change behind its recorder's back.
pub struct Core {
    peer: Peer,
    recorder: Option<Box<Recorder>>,
}

struct Recorder {
    file: file::Writer,
    sandbox: Option<Sandbox>,
    /// `None` while a call runs.
    last: Option<Went>,
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Some(last) = self.last.take() {
            self.file.add(&(last, None::<Call>));
            // Without its end, the recording reads as that of a process which was killed.
            let _ = self.file.write();
        }
    }
}

impl std::ops::Deref for Core {
    type Target = Peer;

    fn deref(&self) -> &Peer {
        &self.peer
    }
}

impl Core {
    /// Starts a core, and records it if there is a `folder` for that.
    pub fn boot(
        start: Start,
        registry: Registry,
        keyring: Arc<dyn Keyring>,
        folder: Option<&Path>,
        out: &mut Outputs,
    ) -> Result<Core> {
        let Some(folder) = folder else {
            let peer = start.boot(registry, keyring, Probe::default(), out);
            return Ok(Core { peer, recorder: None });
        };
        let (card, sandbox) = (keyring.card().clone(), registry.sandbox());
        let mut file = file::Writer::create(folder, &start.identity.name)?;
        file.add(&(&start, &card));
        file.write()?;
        let (registry, keyring) = answers::tap(registry, card, Some(keyring));
        let (peer, answers) =
            answers::note(sandbox, || start.boot(registry, keyring, Probe::default(), out));
        let last = Some(Went { answers, digest: digest(out, Time(0)) });
        Ok(Core { peer, recorder: Some(Box::new(Recorder { file, sandbox, last })) })
    }

    #[inline]
    pub fn handle(&mut self, now: Now, input: Input, out: &mut Outputs) {
        match self.recorder {
            None => self.peer.handle(now, input, out),
            Some(_) => _ = self.record(Call::Handle(now, input), out),
        }
    }

    pub fn flush(&mut self, now: Now, out: &mut Outputs) -> Time {
        match self.recorder {
            None => self.peer.flush(now, out),
            Some(_) => self.record(Call::Flush(now), out),
        }
    }

    pub fn on_sent(&mut self, now: Time) {
        match self.recorder {
            None => self.peer.on_sent(now),
            Some(_) => _ = self.record(Call::Sent(now), &mut Outputs::default()),
        }
    }

    pub fn book_upload(&mut self, now: Time, bytes: u32) -> Duration {
        match self.recorder {
            None => self.peer.book_upload(now, bytes),
            Some(_) => self.record(Call::BookUpload(now, bytes), &mut Outputs::default()) - now,
        }
    }

    pub fn set_wan_bytes(&mut self, sent: u64, received: u64) {
        match self.recorder {
            None => self.peer.set_wan_bytes(sent, received),
            Some(_) => _ = self.record(Call::WanBytes(sent, received), &mut Outputs::default()),
        }
    }

    #[cold]
    fn record(&mut self, call: Call, out: &mut Outputs) -> Time {
        let recorder = self.recorder.as_mut().expect("the caller has looked");
        recorder.file.add(&(recorder.last.take().unwrap_or_default(), Some(&call)));
        let runs_protocols = matches!(call, Call::Handle(..) | Call::Flush(_));
        let written = if runs_protocols { recorder.file.write() } else { Ok(()) };
        let mut own = Outputs::default();
        let (returned, answers) =
            answers::note(recorder.sandbox, || call.make(&mut self.peer, &mut own));
        match written {
            Ok(()) => recorder.last = Some(Went { answers, digest: digest(&own, returned) }),
            Err(error) => {
                tracing::error!("the recording ends here, and the peer goes on: {error}");
                self.recorder = None;
            }
        }
        out.append(own);
        returned
    }
}
