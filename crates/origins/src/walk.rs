//! Goes through an origin a folder at a time, in the order of paths.
//!
//! No server's own order is trusted, since a name that came late would pass for a deletion. So each
//! folder is listed whole and sorted, and is kept until the pass has left it.

use crate::requests::Answer;
use futures_util::{Stream, stream};
use reqwest::Method;
use selvedge_dataset::check_depth;
use selvedge_mirror::{Body, Fault, Listed, Origin, Validator};
use std::sync::{Arc, Mutex};

/// A server with folders of files.
pub trait Server: Sync {
    /// What is straight in a folder. A folder's path ends with a `/`, unless it is the root's.
    fn folder(&self, path: &[u8]) -> impl Future<Output = Result<Vec<Listed>, Fault>> + Send;

    /// Asks for a file, unless the server says that there is none.
    fn file(
        &self,
        method: Method,
        path: &[u8],
    ) -> impl Future<Output = Result<Option<(Validator, Answer)>, Fault>> + Send;
}

/// A folder's path, and what is in it, in order.
type Folder = (Vec<u8>, Arc<[Listed]>);

/// The folders that a pass is in.
#[derive(Default)]
pub struct Open(Mutex<Vec<Folder>>);

pub struct Walk<'a, S>(pub S, pub &'a Open);

impl<S: Server> Walk<'_, S> {
    async fn enter(&self, path: &[u8]) -> Result<Arc<[Listed]>, Fault> {
        let open = || self.1.0.lock().expect("nothing panics with it");
        if let Some((_, known)) = open().iter().find(|it| it.0 == path) {
            return Ok(known.clone());
        }
        check_depth(path)?;
        let mut all = self.0.folder(path).await?;
        all.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        all.dedup_by(|a, b| a.path == b.path);
        let (all, mut open) = (Arc::<[_]>::from(all), open());
        open.retain(|it| path.starts_with(&it.0));
        open.push((path.into(), all.clone()));
        Ok(all)
    }
}

impl<S: Server> Origin for Walk<'_, S> {
    fn list(&self, after: &[u8]) -> impl Stream<Item = Result<Listed, Fault>> {
        let root = Arc::from([Listed { path: Vec::new(), validator: None }]);
        // Each folder comes with the place of its next name.
        stream::try_unfold(
            vec![(root, 0)],
            move |mut inside: Vec<(Arc<[Listed]>, usize)>| async move {
                while let Some((folder, at)) = inside.pop() {
                    let Some(next) = folder.get(at).cloned() else { continue };
                    inside.push((folder, at + 1));
                    if next.path.last().is_some_and(|&it| it != b'/') {
                        return Ok(Some((next, inside)));
                    }
                    let inner = self.enter(&next.path).await?;
                    let is_past = |it: &Listed| {
                        *it.path <= *after
                            && !(it.path.ends_with(b"/") && after.starts_with(&it.path))
                    };
                    let first = inner.partition_point(is_past);
                    inside.push((inner, first));
                }
                Ok(None)
            },
        )
    }

    async fn look(&self, path: &[u8]) -> Result<Option<Validator>, Fault> {
        Ok(self.0.file(Method::HEAD, path).await?.map(|it| it.0))
    }

    async fn read(&self, path: &[u8]) -> Result<Option<(Validator, Body)>, Fault> {
        Ok(self
            .0
            .file(Method::GET, path)
            .await?
            .map(|(validator, answer)| (validator, answer.body())))
    }
}
