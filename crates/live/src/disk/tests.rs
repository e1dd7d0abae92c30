use super::*;
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Resource, Rlimit, Uid, getrlimit, setrlimit};
use selvedge_types::FabricId;
use selvedge_types::disk::{DiskError, DiskTag};
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

fn start(folder: &tempfile::TempDir) -> Disk {
    Disk::start(DataFolder::open(folder.path(), FabricId(1), "a").unwrap()).unwrap()
}

fn files_in(folder: &tempfile::TempDir, switch: Arc<Switch>) -> Files {
    let spares = Spares::new(Handles::new(folder.path()).into());
    Files::new(folder.path(), Ballast::new(folder.path()).into(), spares.into(), switch, 1)
}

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
    let disk = &mut start(&folder);
    run(disk, append("a", "old", true)).await.unwrap();
    run(disk, append("b", "newer", false)).await.unwrap();
    assert_eq!(run(disk, read("a", 0, 3)).await, data("old"));
    assert_eq!(run(disk, read("b", 3, 99)).await, data("er"));
    for op in ["a", "b"].map(|file| DiskOp::Remove { file: file.into() }) {
        run(disk, op).await.unwrap();
    }
    run(disk, append("a", "newer", true)).await.unwrap();
    assert_eq!(run(disk, read("a", 0, 3)).await, data("new"));
    for (prefix, files) in [("a", vec![("a".into(), 5)]), ("b", vec![])] {
        let listed = run(disk, DiskOp::List { prefix: prefix.into() }).await;
        assert_eq!(listed, Ok(DiskReply::Files(files)));
    }
    run(disk, DiskOp::Remove { file: "a".into() }).await.unwrap();
    assert_eq!(run(disk, read("a", 0, 3)).await, Err(DiskError::NotFound));
}

#[tokio::test]
async fn a_long_queue_of_reads_waits_on_the_loop_and_ends() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut start(&folder);
    run(disk, append("a", "text", true)).await.unwrap();
    // A thread that misses a file waits for the inventory.
    let shared = disk.shared.clone();
    {
        let _stall = shared.inventory();
        for id in 0..1000 {
            let op = read(if id < 100 { "none" } else { "a" }, 0, 4);
            disk.start_on_thread(DiskRequest { tag: DiskTag { area: Area::Chunks, id }, op });
        }
        assert!(disk.reads.len() > 900);
    }
    for _ in 0..1000 {
        let done = std::future::poll_fn(|cx| disk.poll(cx).map_or(Poll::Pending, Poll::Ready));
        let DiskDone { tag, result } = done.await;
        assert_eq!(result, if tag.id < 100 { Err(DiskError::NotFound) } else { data("text") });
    }
}

#[tokio::test]
async fn a_linked_file_is_listed_at_its_own_length() {
    let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    std::fs::write(elsewhere.path().join("a"), "x").unwrap();
    std::os::unix::fs::symlink(elsewhere.path().join("a"), folder.path().join("a")).unwrap();
    let listed = run(&mut start(&folder), DiskOp::List { prefix: "a".into() }).await;
    assert_eq!(listed, Ok(DiskReply::Files(vec![("a".into(), 1)])));
}

#[tokio::test]
async fn a_power_cut_keeps_exactly_what_was_synced() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut start(&folder);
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
    let disk = &mut start(&folder);
    disk.set_faults(&PeerFaults { failing_sync_ppm: 1_000_000, ..PeerFaults::default() });
    assert!(run(disk, append("a", "x", true)).await.is_err());
    disk.set_faults(&PeerFaults { disk_full: true, ..PeerFaults::default() });
    assert_eq!(run(disk, append("b", "x", true)).await, Err(DiskError::Full));
    disk.set_faults(&PeerFaults::default());
    assert!(run(disk, append("a", "", true)).await.is_err());
    assert_eq!(run(disk, append("b", "x", true)).await, Ok(DiskReply::Done));
}

/// Markers are such files, and nothing but their own name will do.
#[tokio::test]
async fn the_failed_sync_of_an_empty_file_can_be_made_good() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut start(&folder);
    disk.set_faults(&PeerFaults { failing_sync_ppm: 1_000_000, ..PeerFaults::default() });
    assert!(run(disk, append("a", "", true)).await.is_err());
    disk.set_faults(&PeerFaults::default());
    assert_eq!(run(disk, append("a", "", true)).await, Ok(DiskReply::Done));
}

#[test]
fn the_switch_fails_its_share_of_the_syncs() {
    let (folder, switch) = (tempfile::tempdir().unwrap(), Arc::<Switch>::default());
    switch.failing_sync_ppm.store(750_000, SeqCst);
    let mut files = files_in(&folder, switch);
    let fails =
        |file: &u32| files.run(Area::Chunks, &append(&file.to_string(), "x", true)).is_err();
    assert!((65..=85).contains(&(0..100).filter(fails).count()));
}

/// The core takes a failed read for damage, and in the end removes what it could not read.
#[test]
fn a_read_waits_until_the_process_may_open_a_file() {
    // The limit is the whole process's, so the test runs again in one of its own.
    if std::env::var_os("SELVEDGE_TEST_ALONE").is_none() {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        again.arg("a_read_waits_until_the_process_may_open_a_file").env("SELVEDGE_TEST_ALONE", "1");
        let output = again.output().unwrap();
        return assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
    let folder = tempfile::tempdir().unwrap();
    let mut files = files_in(&folder, Arc::default());
    files.run(Area::Chunks, &append("a", "kept", true)).unwrap();
    let usual = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(100));
        setrlimit(Resource::Nofile, usual).unwrap();
    });
    assert_eq!(files.run(Area::Chunks, &read("a", 0, 4)), data("kept"));
}

#[test]
fn a_file_that_the_user_may_not_read_fails_the_listing() {
    let folder = tempfile::tempdir().unwrap();
    let mut files = files_in(&folder, Arc::default());
    files.run(Area::Chunks, &append("a", "kept", true)).unwrap();
    for (name, mode) in [(".", 0o777), ("a", 0)] {
        std::fs::set_permissions(folder.path().join(name), Permissions::from_mode(mode)).unwrap();
    }
    let list = move || {
        // Root may read anything. Anyone else is refused here, and has no need of it.
        let _ = rustix::thread::set_thread_uid(Uid::from_raw(65_534));
        ["a", "b"]
            .map(|prefix| files.run(Area::Chunks, &DiskOp::List { prefix: prefix.into() }).is_ok())
    };
    assert_eq!(std::thread::spawn(list).join().unwrap(), [false, true]);
}

/// A late batch would take the number of the next process's first, which replay would then skip.
#[test]
fn the_folder_stays_locked_until_a_stalled_write_has_ended() {
    let home = tempfile::tempdir().unwrap();
    let open = || DataFolder::open(home.path(), FabricId(1), "a");
    let (folder, pipe) = (open().unwrap(), home.path().join("stalls"));
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let mut disk = Disk::start(folder).unwrap();
    let op = append("stalls", "late", false);
    disk.start_on_thread(DiskRequest { tag: DiskTag { area: Area::Roles, id: 0 }, op });
    drop(disk);
    assert!(open().is_err());
    // This lets the opening end. A pipe has no offsets, so the write then fails.
    std::fs::read(&pipe).unwrap();
    while open().is_err() {
        std::thread::yield_now();
    }
}

#[tokio::test]
async fn an_uncached_read_gives_the_same_bytes() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut start(&folder);
    let bytes: Vec<u8> = (0..10_000u32).map(|it| (it % 251) as u8).collect();
    let op = DiskOp::Append { file: "a".into(), parts: vec![bytes.into()], sync: true };
    run(disk, op).await.unwrap();
    for (offset, len) in [(0, 0), (0, 4096), (4095, 2), (77, 9000), (9990, 99), (20_000, 5)] {
        let uncached = run(disk, DiskOp::ReadUncached { file: "a".into(), offset, len }).await;
        assert_eq!(uncached, run(disk, read("a", offset, len)).await);
    }
}

#[tokio::test]
async fn deleted_files_are_reported_before_anything_else_succeeds() {
    for (whole_folder, next) in [false, true].into_iter().flat_map(|whole| {
        [append("b", "x", true), read("a", 0, 3), DiskOp::Survey].map(|next| (whole, next))
    }) {
        let folder = tempfile::tempdir().unwrap();
        let disk = &mut start(&folder);
        run(disk, append("a", "old", true)).await.unwrap();
        assert_eq!(run(disk, read("a", 0, 3)).await, data("old"));
        match whole_folder {
            true => std::fs::remove_dir_all(&folder).unwrap(),
            false => std::fs::remove_file(folder.path().join("a")).unwrap(),
        }
        assert_eq!(run(disk, next).await, Err(DiskError::Vanished(vec!["a".into()])));
        let refusal = DataFolder::open(folder.path(), FabricId(1), "a").err().unwrap();
        assert!(format!("{refusal:#}").contains("another process"));
        assert!(folder.path().join("OWNER").exists());
    }
}

#[tokio::test]
async fn among_many_files_a_write_waits_for_no_listing_and_a_survey_finds_the_lost() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut start(&folder);
    for number in 0..100 {
        run(disk, append(&format!("f{number}"), "x", false)).await.unwrap();
    }
    std::fs::remove_file(folder.path().join("f0")).unwrap();
    assert_eq!(run(disk, append("new", "x", true)).await, Ok(DiskReply::Done));
    let (first, is_lost) =
        (run(disk, DiskOp::Survey).await, Err(DiskError::Vanished(vec!["f0".into()])));
    if first != is_lost {
        let next = std::future::poll_fn(|cx| disk.poll(cx).map_or(Poll::Pending, Poll::Ready));
        assert_eq!(next.await.result, is_lost);
    }
}

#[tokio::test]
async fn the_model_of_a_spinning_disk_takes_a_seek_for_each_scattered_read() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut start(&folder);
    run(disk, append("a", "old", true)).await.unwrap();
    disk.spin();
    let (began, tag) = (Instant::now(), DiskTag { area: Area::Chunks, id: 0 });
    (0..5).for_each(|_| assert!(disk.submit(DiskRequest { tag, op: read("a", 0, 3) }).is_none()));
    let cx = &mut Context::from_waker(std::task::Waker::noop());
    assert!(
        std::iter::repeat_with(|| disk.poll(cx))
            .flatten()
            .take(5)
            .all(|it| it.result == data("old"))
    );
    assert!(began.elapsed() >= Duration::from_millis(40));
}

#[test]
fn a_sync_fails_if_the_file_was_deleted_or_cut_short() {
    let folder = tempfile::tempdir().unwrap();
    let mut files = files_in(&folder, Arc::default());
    for name in ["a", "b"] {
        files.run(Area::Chunks, &append(name, "old", true)).unwrap();
    }
    std::fs::remove_file(folder.path().join("a")).unwrap();
    std::fs::write(folder.path().join("b"), "").unwrap();
    assert!(
        ["a", "b"].iter().all(|name| files.run(Area::Chunks, &append(name, "new", true)).is_err())
    );
}

/// Opening a pipe blocks until its other end is opened, as a stalled disk would.
#[tokio::test]
async fn a_read_waits_neither_for_a_write_nor_for_other_reads() {
    let folder = tempfile::tempdir().unwrap();
    let disk = &mut start(&folder);
    run(disk, append("a", "kept", true)).await.unwrap();
    for (id, (pipe, op)) in (1..).zip([("w", append("w", "x", true)), ("r", read("r", 0, 1))]) {
        mkfifoat(CWD, folder.path().join(pipe), Mode::RWXU).unwrap();
        disk.start_on_thread(DiskRequest { tag: DiskTag { area: Area::Chunks, id }, op });
    }
    // A read that passes the end of its file is never answered from the page cache.
    assert_eq!(run(disk, read("a", 0, 99)).await, data("kept"));
}
