//! A folder on disk, as something to publish.

use super::folder::Folder;
use super::off_thread;
use super::scan::{Reader, Scan};
use crate::Client;
use futures_util::{Stream, stream};
use selvedge_dataset::{Built, Chunk, Entry, Error, Known, Node, Options, Result, Sink, Source};
use selvedge_dataset::{Survey, Version};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::mpsc;

/// How many chunks may wait between the disk and the network.
const QUEUED: usize = 64;

type Progress = Arc<dyn Fn(u64) + Send + Sync>;

impl Client {
    /// Makes the folder at `path` the next version of the dataset `name`. `progress` is told how
    /// many bytes of files are done. It begins again after comparing them with the last version.
    pub async fn publish_folder(
        &self,
        name: &str,
        path: &Path,
        options: Options,
        progress: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Version> {
        let unreadable = |why| Error::Invalid(format!("can't read {}: {why}", path.display()));
        let root = Arc::new(Folder::open(path).map_err(unreadable)?);
        let source = OnDisk { path: path.into(), root, progress: Arc::new(progress) };
        self.datasets().publish(name, source, options).await
    }
}

#[derive(Clone)]
struct OnDisk {
    path: PathBuf,
    root: Arc<Folder>,
    progress: Progress,
}

/// One reading of the folder. It ends once nobody listens.
struct Pass {
    survey: Survey,
    /// `None` while surveying.
    known: Option<Known>,
    listener: mpsc::Sender<Result<Built>>,
    progress: Progress,
    done: u64,
}

fn unheard() -> Error {
    Error::Invalid("the publication has ended".into())
}

impl Sink for Pass {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        match &self.known {
            None => self.survey.chunk(chunk),
            Some(known) if known.has(&chunk.hash) => Ok(()),
            Some(_) => self.listener.blocking_send(Ok(chunk.into())).map_err(|_| unheard()),
        }
    }
}

impl Reader for Pass {
    fn recall(&self, path: &[u8]) -> Option<Entry> {
        self.known.as_ref()?.recall(path)
    }

    fn note(&mut self, path: &[u8], entry: &Entry) {
        if self.known.is_none() {
            self.survey.note(path, entry);
        }
    }

    fn advance(&mut self, bytes: u64) -> Result {
        self.done += bytes;
        (self.progress)(self.done);
        if self.listener.is_closed() { Err(unheard()) } else { Ok(()) }
    }
}

impl OnDisk {
    fn read(
        self,
        known: Option<Known>,
        listener: mpsc::Sender<Result<Built>>,
    ) -> Result<(Node, Survey)> {
        let OnDisk { path, root, progress } = self;
        let mut pass = Pass { survey: Survey::default(), known, listener, progress, done: 0 };
        Ok((Scan::new(&path, &mut pass).folder(&root, b"")?, pass.survey))
    }
}

impl Source for OnDisk {
    async fn survey(&mut self) -> Result<Survey> {
        let (source, (listener, _listening)) = (self.clone(), mpsc::channel(1));
        Ok(off_thread(|| source.read(None, listener)).await?.1)
    }

    fn build(self, known: Known) -> impl Stream<Item = Result<Built>> {
        let (listener, mut built) = mpsc::channel(QUEUED);
        tokio::task::spawn_blocking(move || {
            let read = self.read(Some(known), listener.clone());
            let _unheard = listener.blocking_send(read.map(|(root, _)| Built::Root(root)));
        });
        stream::poll_fn(move |cx| built.poll_recv(cx))
    }
}
