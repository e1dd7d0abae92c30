//! A folder on disk, as something to publish.

use super::folder::Folder;
use super::scan::{Reader, Scan};
use crate::Client;
use futures_util::{Stream, stream};
use selvedge_dataset::{Built, Chunk, Error, Options, Result, Sink, Source, Version};
use std::path::{Path, PathBuf};
use tokio::sync::mpsc;

/// How many chunks may wait between the disk and the network.
const QUEUED: usize = 64;

type Progress = Box<dyn Fn(u64) + Send + Sync>;

impl Client {
    /// Makes the folder at `path` the next version of the dataset `name`. `progress` is told how
    /// many bytes of files are done.
    pub async fn publish_folder(
        &self,
        name: &str,
        path: &Path,
        options: Options,
        progress: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Version> {
        let unreadable = |why| Error::Invalid(format!("can't read {}: {why}", path.display()));
        let root = Folder::open(path).map_err(unreadable)?;
        let source = OnDisk { path: path.into(), root, progress: Box::new(progress) };
        self.datasets().publish(name, source, options).await
    }
}

struct OnDisk {
    path: PathBuf,
    root: Folder,
    progress: Progress,
}

/// One reading of the folder. It ends once nobody listens.
struct Pass {
    listener: mpsc::Sender<Result<Built>>,
    progress: Progress,
    done: u64,
}

fn unheard() -> Error {
    Error::Invalid("the publication has ended".into())
}

impl Sink for Pass {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        self.listener.blocking_send(Ok(chunk.into())).map_err(|_| unheard())
    }
}

impl Reader for Pass {
    const READS_TWICE: bool = true;

    fn advance(&mut self, bytes: u64) -> Result {
        self.done += bytes;
        (self.progress)(self.done);
        if self.listener.is_closed() { Err(unheard()) } else { Ok(()) }
    }
}

impl Source for OnDisk {
    const IS_DATED: bool = true;

    fn build(self) -> impl Stream<Item = Result<Built>> {
        let (listener, mut built) = mpsc::channel(QUEUED);
        tokio::task::spawn_blocking(move || {
            let mut pass = Pass { listener, progress: self.progress, done: 0 };
            let mut scan = Scan::new(&self.path, &mut pass);
            let root = scan.folder(&self.root, b"").and_then(|node| {
                let now = rustix::fs::stat(&self.path).ok();
                scan.check_stayed(&self.root, b"", now).map(|()| node)
            });
            let _unheard = pass.listener.blocking_send(root.map(Built::Root));
        });
        stream::poll_fn(move |cx| built.poll_recv(cx))
    }
}

#[tokio::test]
async fn a_folder_that_is_replaced_and_emptied_is_not_published() {
    use futures_util::TryStreamExt;
    for (meanwhile, is_published) in [
        ("ln -sfn new current; rm old/b/c", false),
        ("touch old/more", true),
        ("ln -sfn new current; rm -r old", false),
        ("ln -sfn new current; rm old/a", false),
        ("rm -r old; mkdir old", false),
    ] {
        let place = tempfile::tempdir().unwrap();
        let shell = |line| {
            let mut command = std::process::Command::new("sh");
            assert!(command.args(["-ec", line]).current_dir(&place).status().unwrap().success());
        };
        shell("mkdir -p old/b new; touch old/a old/b/c; ln -s old current");
        let path = place.path().join("current");
        let root = Folder::open(&path).unwrap();
        shell(meanwhile);
        let built = OnDisk { path, root, progress: Box::new(drop) }.build();
        assert_eq!(built.try_collect::<Vec<_>>().await.is_ok(), is_published, "{meanwhile}");
    }
}

#[tokio::test]
async fn a_removed_folder_is_not_published_though_a_path_leads_to_it() {
    use futures_util::TryStreamExt;
    use std::os::fd::AsRawFd;
    let place = tempfile::tempdir().unwrap();
    let held = std::fs::File::open(&place).unwrap();
    place.close().unwrap();
    let path = PathBuf::from(format!("/proc/self/fd/{}", held.as_raw_fd()));
    let root = Folder::open(&path).unwrap();
    let built = OnDisk { path, root, progress: Box::new(drop) }.build();
    assert!(built.try_collect::<Vec<_>>().await.is_err());
}
