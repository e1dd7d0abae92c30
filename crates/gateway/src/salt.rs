//! Holds the salt of the keys for S3, under a lease like a token's.
//!
//! **No salt is used later than [`LEASE`] after a question that began by confirming the view, and
//! found it drawn after all of that view's revocations.**

use crate::connections::lock;
use crate::error::Error;
use crate::moment::Moment;
use crate::rounds::Rounds;
use selvedge_access::{Directory, LEASE, Salt};
use selvedge_live::PeerHandle;
use selvedge_role::Call;
use selvedge_types::operation::{Failure, Operation};
use selvedge_types::{Duration, Hash, op_id::Patron};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use tokio::runtime::Handle;

/// How old a salt that is in use may get before it is asked for again.
const RENEWAL: Duration = Duration::from_secs(2);

pub struct Salts {
    peer: PeerHandle,
    known: Mutex<Option<(Hash, Moment)>>,
    is_asking: AtomicBool,
    rounds: Rounds<(), Result<Hash, Failure>>,
    runtime: Handle,
}

/// The salt with which a request's signature is checked.
#[derive(Clone)]
pub struct Signature {
    pub salt: Hash,
    salts: Arc<Salts>,
}

impl Signature {
    /// Whether its keys are still the present ones.
    pub async fn holds(&self) -> Result<bool, Error> {
        Ok(self.salts.signature().await?.salt == self.salt)
    }
}

impl Salts {
    pub fn new(peer: PeerHandle) -> Salts {
        let (known, is_asking, rounds) = Default::default();
        Salts { peer, known, is_asking, rounds, runtime: Handle::current() }
    }

    pub async fn signature(self: &Arc<Self>) -> Result<Signature, Error> {
        let known = *lock(&self.known);
        let salt = match known.map(|(salt, asked)| (salt, asked.age())) {
            Some((salt, age)) if age < LEASE => {
                if age >= RENEWAL && !self.is_asking.swap(true, Relaxed) {
                    let salts = self.clone();
                    self.runtime.spawn(async move {
                        let _unheard = salts.newest().await;
                        salts.is_asking.store(false, Relaxed);
                    });
                }
                salt
            }
            _ => self.newest().await?,
        };
        Ok(Signature { salt, salts: self.clone() })
    }

    /// One that was drawn after every revocation that had been acknowledged before this call.
    pub async fn newest(self: &Arc<Self>) -> Result<Hash, Error> {
        let begin = |(): &()| drop(self.runtime.spawn(self.clone().keep_asking()));
        Ok(self.rounds.join((), Patron(0), begin).await??)
    }

    async fn keep_asking(self: Arc<Self>) {
        while let Some(round) = self.rounds.take(&()) {
            let asked = Moment::now();
            let answer = self.ask().await.map_err(|why| Failure::Refused {
                cause: format!("keys for S3 can't be checked: {why}"),
                retry_after: Duration::from_secs(1),
            });
            answer.iter().for_each(|&salt| *lock(&self.known) = Some((salt, asked)));
            round.answer(answer);
        }
    }

    async fn ask(&self) -> anyhow::Result<Hash> {
        self.peer.execute(Operation::ConfirmView).await?;
        let view = self.peer.visit(|host| host.peer().view().cloned()).await.flatten();
        let revocations = view.ok_or(anyhow::anyhow!("the peer has no view"))?.revocations();
        let run = async |operation| self.peer.execute(operation).await;
        let stored: Option<Salt> =
            Call::decode_outcome(run(Directory::of_salt().salt().into_operation()?).await)?;
        if let Some(salt) = stored.filter(|it| it.revocations >= revocations) {
            return Ok(salt.value);
        }
        let drawn = [(); 4].map(|()| selvedge_live::random().to_le_bytes());
        let offer = Salt { revocations, value: Hash::of(drawn.as_flattened()) };
        let offer = Directory::of_salt().offer_salt(offer).into_operation()?;
        Ok(Call::<Salt>::decode_outcome(run(offer).await)?.value)
    }
}
