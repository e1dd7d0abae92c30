//! Tells one task which of its many sockets are ready, so that it needn't poll them all.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Wake, Waker};

slotmap::new_key_type! {
    /// A link's place in the pool. A closed link's key never names another.
    pub struct Key;
}

#[derive(Default)]
struct State {
    keys: Vec<Key>,
    task: Option<Waker>,
}

/// The links whose wakers have fired.
#[derive(Clone, Default)]
pub struct ReadyList(Arc<Mutex<State>>);

impl ReadyList {
    /// A waker that puts `key` on the list.
    pub fn waker(&self, key: Key) -> Waker {
        Arc::new(LinkWaker { list: self.clone(), key }).into()
    }

    /// Moves the list into `keys`, and has the task woken when it next grows.
    pub fn take(&self, cx: &Context, keys: &mut Vec<Key>) {
        let mut state = self.lock();
        keys.append(&mut state.keys);
        state.task.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct LinkWaker {
    list: ReadyList,
    key: Key,
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        let mut state = self.list.lock();
        state.keys.push(self.key);
        let task = state.task.take();
        drop(state);
        if let Some(task) = task {
            task.wake();
        }
    }
}
