use super::*;
use selvedge_types::disk::{DiskError, DiskTag};

async fn run(disk: &mut Disk, op: DiskOp) -> Result<DiskReply, DiskError> {
    let request = DiskRequest { tag: DiskTag { area: Area::Chunks, id: 0 }, op };
    match disk.submit(request) {
        Some(done) => done.result,
        None => {
            std::future::poll_fn(|cx| disk.poll(cx).map_or(Poll::Pending, Poll::Ready)).await.result
        }
    }
}

fn append(file: &str, text: &'static str, sync: bool) -> DiskOp {
    DiskOp::Append { file: file.into(), parts: vec![text.into()], sync }
}

fn read(file: &str, offset: u64, len: u32) -> DiskOp {
    DiskOp::Read { file: file.into(), offset, len }
}

fn data(text: &'static str) -> Result<DiskReply, DiskError> {
    Ok(DiskReply::Data(text.into()))
}

#[tokio::test]
async fn reads_follow_appends_and_removals() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut Disk::start(folder.path()).unwrap();
    run(disk, append("a", "old", true)).await.unwrap();
    run(disk, append("b", "newer", false)).await.unwrap();
    assert_eq!(run(disk, read("a", 0, 3)).await, data("old"));
    assert_eq!(run(disk, read("b", 3, 99)).await, data("er"));
    for op in ["a", "b"].map(|file| DiskOp::Remove { file: file.into() }) {
        run(disk, op).await.unwrap();
    }
    run(disk, append("a", "newer", true)).await.unwrap();
    assert_eq!(run(disk, read("a", 0, 3)).await, data("new"));
    let listed = run(disk, DiskOp::List { prefix: "".into() }).await;
    assert_eq!(listed, Ok(DiskReply::Files(vec![("a".into(), 5)])));
    run(disk, DiskOp::Remove { file: "a".into() }).await.unwrap();
    assert_eq!(run(disk, read("a", 0, 3)).await, Err(DiskError::NotFound));
}

#[tokio::test]
async fn a_power_cut_keeps_exactly_what_was_synced() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut Disk::start(folder.path()).unwrap();
    for op in [append("a", "kept", true), append("a", "lost", false), append("b", "lost", false)] {
        run(disk, op).await.unwrap();
    }
    disk.cut_power().unwrap();
    assert!(run(disk, append("a", "late", true)).await.is_err());
    assert_eq!(std::fs::read(folder.path().join("a")).unwrap(), b"kept");
    assert!(!folder.path().join("b").exists());
}

#[tokio::test]
async fn a_failed_sync_is_never_retried_into_a_success() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut Disk::start(folder.path()).unwrap();
    disk.set_faults(&PeerFaults { failing_sync_ppm: 1_000_000, ..PeerFaults::default() });
    assert!(run(disk, append("a", "x", true)).await.is_err());
    disk.set_faults(&PeerFaults { disk_full: true, ..PeerFaults::default() });
    assert_eq!(run(disk, append("b", "x", true)).await, Err(DiskError::Full));
    disk.set_faults(&PeerFaults::default());
    assert!(run(disk, append("a", "", true)).await.is_err());
    assert_eq!(run(disk, append("b", "x", true)).await, Ok(DiskReply::Done));
}

#[test]
fn the_switch_fails_its_share_of_the_syncs() {
    let (folder, switch) = (tempfile::tempdir().unwrap(), Arc::<Switch>::default());
    switch.failing_sync_ppm.store(750_000, SeqCst);
    let mut files = Files::new(folder.path(), switch, 1).unwrap();
    let fails = |file: &u32| files.run(&append(&file.to_string(), "x", true)).is_err();
    assert!((65..=85).contains(&(0..100).filter(fails).count()));
}
