//! Runs effects on outside resources. Each has threads of its own, so a hung one holds up no other.

use selvedge_role::Registry;
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Duration, SmolStr};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// The most calls of one resource that run at once.
const THREADS: usize = 16;
/// A call that has taken this long is reported, and again whenever its age has doubled.
const SLOW: Duration = Duration::from_secs(10);

pub struct Resources {
    registry: Registry,
    threads: BTreeMap<SmolStr, Arc<Semaphore>>,
}

impl Resources {
    pub fn new(registry: Registry) -> Resources {
        Resources { registry, threads: BTreeMap::new() }
    }

    /// Gives the resource's answer.
    pub fn apply(
        &mut self,
        effect: OutsideEffect,
    ) -> impl Future<Output = Result<Bytes, String>> + use<> {
        let (name, role) = (effect.resource.clone(), effect.fence.role.clone());
        let found = self.registry.resource(&name).cloned().map(|resource| {
            let threads = self.threads.entry(name.clone());
            (resource, threads.or_insert_with(|| Arc::new(Semaphore::new(THREADS))).clone())
        });
        async move {
            let (resource, threads) =
                found.ok_or_else(|| format!("this program has no resource called {name:?}"))?;
            let _held = threads.acquire().await;
            let mut answer = tokio::task::spawn_blocking(move || resource.apply(&effect));
            let mut waited = Duration::ZERO;
            loop {
                let timeout = waited.max(SLOW);
                if let Ok(answer) = tokio::time::timeout(timeout, &mut answer).await {
                    return answer.unwrap_or_else(|panic| Err(panic.to_string()));
                }
                waited += timeout;
                tracing::warn!("the resource {name:?} has kept {role} waiting for {waited:?}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::{Fence, Generation};
    use std::sync::RwLock;

    #[tokio::test]
    async fn a_hung_resource_holds_up_no_other() {
        static GATE: RwLock<()> = RwLock::new(());
        let (release, released) = std::sync::mpsc::channel::<()>();
        let (shut, is_shut) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            let _held = GATE.write();
            let _ = (shut.send(()), released.recv());
        });
        is_shut.await.unwrap();
        let registry = Registry::default()
            .with_resource("hung", |_: &OutsideEffect| Ok(GATE.read().map(|_| "1".into()).unwrap()))
            .with_resource("sound", |_: &OutsideEffect| Ok("2".into()));
        let mut resources = Resources::new(registry);
        let mut apply = |name: &str| {
            let fence = Fence { role: "list/a".parse().unwrap(), generation: Generation(1) };
            let effect = OutsideEffect {
                resource: name.into(),
                fence,
                origin: 1,
                seq: 1,
                payload: "0".into(),
            };
            tokio::spawn(resources.apply(effect))
        };
        let hung: Vec<_> = (0..4 * THREADS).map(|_| apply("hung")).collect();
        assert_eq!(apply("sound").await.unwrap(), Ok("2".into()));
        assert!(hung.iter().all(|call| !call.is_finished()));
        drop(release);
        for call in hung {
            assert_eq!(call.await.unwrap(), Ok("1".into()));
        }
    }
}
