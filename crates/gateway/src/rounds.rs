//! Gathers those who ask the same thing, so that one question serves them all.
//!
//! **A round is taken before its question is sent, so each gets only the answer to a question that was
//! sent after it asked.**

use crate::connections::lock;
use selvedge_live::PeerHandle;
use selvedge_types::operation::Failure;
use selvedge_types::{Duration, op_id::Patron};
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Mutex;
use tokio::sync::oneshot;

/// The next round of each question that has a task to send it.
pub struct Rounds<Q, A>(Mutex<HashMap<Q, Round<A>>>);

impl<Q, A> Default for Rounds<Q, A> {
    fn default() -> Self {
        Rounds(Mutex::default())
    }
}

/// Those who wait for one sending of a question.
pub struct Round<A> {
    askers: Vec<oneshot::Sender<A>>,
    /// Their client, unless they have several.
    patron: Option<Patron>,
}

impl<A: Clone> Round<A> {
    fn new() -> Round<A> {
        Round { askers: Vec::new(), patron: None }
    }

    fn add(&mut self, patron: Patron, asker: oneshot::Sender<A>) {
        self.patron = Some(patron).filter(|&it| self.askers.is_empty() || self.patron == Some(it));
        self.askers.push(asker);
    }

    /// Who is to ask. One client's flood must get no other client refused.
    pub fn caller(&self, peer: &PeerHandle) -> PeerHandle {
        self.patron.map_or_else(|| peer.clone(), |it| peer.for_patron(it))
    }

    pub fn answer(self, answer: A) {
        self.askers.into_iter().for_each(|it| drop(it.send(answer.clone())));
    }
}

impl<Q: Eq + Hash, A: Clone> Rounds<Q, A> {
    /// Waits for the next round's answer. If the question has no task, `begin` must start one, which
    /// [takes](Self::take) its rounds until there is none.
    pub async fn join(
        &self,
        question: Q,
        patron: Patron,
        begin: impl FnOnce(&Q),
    ) -> Result<A, Failure> {
        let first = |question: &Q| {
            begin(question);
            Round::new()
        };
        let (sender, answer) = oneshot::channel();
        lock(&self.0).entry(question).or_insert_with_key(first).add(patron, sender);
        answer.await.map_err(|_| Failure::Refused {
            cause: "the peer has stopped".into(),
            retry_after: Duration::ZERO,
        })
    }

    pub fn take(&self, question: &Q) -> Option<Round<A>> {
        let mut all = lock(&self.0);
        let round = std::mem::replace(all.get_mut(question)?, Round::new());
        if round.askers.is_empty() {
            all.remove(question);
            return None;
        }
        Some(round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::pin::pin;

    #[tokio::test]
    async fn an_asker_gets_no_answer_of_a_round_that_was_taken_before_it_came() {
        let (rounds, begun) = (Rounds::<(), u8>::default(), std::cell::Cell::new(0));
        let join = |patron| rounds.join((), Patron(patron), |()| begun.set(begun.get() + 1));
        let (mut first, mut second, mut late) = (pin!(join(1)), pin!(join(2)), pin!(join(1)));
        assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
        let round = rounds.take(&()).unwrap();
        assert!((&mut late).now_or_never().is_none());
        assert_eq!((round.askers.len(), round.patron), (2, None));
        round.answer(1);
        assert_eq!((first.await, second.await), (Ok(1), Ok(1)));
        assert!((&mut late).now_or_never().is_none());
        let round = rounds.take(&()).unwrap();
        assert_eq!((round.askers.len(), round.patron), (1, Some(Patron(1))));
        drop(round);
        assert!(matches!(late.await, Err(Failure::Refused { .. })));
        assert!(rounds.take(&()).is_none() && lock(&rounds.0).is_empty());
        assert_eq!(begun.get(), 1);
    }
}
