//! Tests on real file systems. They mount them, and so do nothing unless they run as root.

use crate::disk::Disk;
use crate::folder::DataFolder;
use selvedge_types::disk::{Area, DiskError, DiskOp, DiskReply, DiskRequest, DiskTag};
use selvedge_types::{Bytes, FabricId, Rng};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::task::Poll;

/// A temporary folder, and what is mounted in it.
struct Machine(tempfile::TempDir);

impl Machine {
    /// One with an ext4 image at `a`, another at `b`, and mergerfs over the first at `pool`.
    fn new() -> Option<Machine> {
        if !rustix::process::geteuid().is_root() {
            eprintln!("not run, since only root may mount");
            return None;
        }
        let machine = Machine(tempfile::tempdir().unwrap());
        machine.sh("mkdir a b pool a.cut b.cut; for it in a b; do truncate -s 400M $it.img
            mkfs.ext4 -q $it.img; mount -o loop,commit=600 $it.img $it; done
            mergerfs -o minfreespace=1M $PWD/a pool");
        Some(machine)
    }

    fn sh(&self, script: &str) {
        let done = Command::new("sh").args(["-ec", script]).current_dir(&self.0).status();
        assert!(done.unwrap().success(), "{script}");
    }

    fn path(&self, path: &str) -> PathBuf {
        self.0.path().join(path)
    }

    fn start(&self, folder: &str) -> Disk {
        Disk::start(DataFolder::open(&self.path(folder), FabricId(1), "a").unwrap()).unwrap()
    }

    /// Mounts at `a.cut` and `b.cut` what a power cut would leave.
    fn cut_power(&self) {
        self.sh(
            "for it in a b; do cp $it.img $it.cut.img; mount -o loop $it.cut.img $it.cut; done",
        );
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.sh("umount -lq pool a b a.cut b.cut || true");
    }
}

async fn run(disk: &mut Disk, op: DiskOp) -> DiskReply {
    attempt(disk, op).await.unwrap()
}

async fn attempt(disk: &mut Disk, op: DiskOp) -> Result<DiskReply, DiskError> {
    attempt_in(Area::Chunks, disk, op).await
}

async fn attempt_in(area: Area, disk: &mut Disk, op: DiskOp) -> Result<DiskReply, DiskError> {
    disk.start_on_thread(DiskRequest { tag: DiskTag { area, id: 0 }, op });
    let done = std::future::poll_fn(|cx| disk.poll(cx).map_or(Poll::Pending, Poll::Ready));
    done.await.result
}

#[tokio::test]
async fn fast_appends_on_pooled_disks_land_in_order() {
    let Some(machine) = Machine::new() else { return };
    let (mut disk, mut body) = (machine.start("pool/data"), vec![0; (4 << 20) + 77]);
    Rng::new(1).fill(&mut body);
    let body = Bytes::from(body);
    for _ in 0..60 {
        let parts = vec![body.clone()];
        run(&mut disk, DiskOp::Append { file: "file".into(), parts, sync: true }).await;
    }
    let beneath = fs::read(machine.path("a/data/file")).unwrap();
    assert_eq!(beneath.chunks(body.len()).filter(|it| **it == body).count(), 60);
}

#[tokio::test]
async fn what_a_start_has_found_outlasts_a_power_cut() {
    // Each script leaves 40 files that `data` leads to. They are then looked for on the disk.
    let fill = "for n in $(seq 40); do echo $n > $files/$n; done";
    for (script, kept) in [
        (format!("files=a/x/y; mkdir -p $files; {fill}; ln -s $files data"), "a.cut/x/y"),
        (format!("files=pool/x; mkdir $files; {fill}; ln -s $files data"), "a.cut/x"),
        (
            format!("files=b/x; mkdir a/x $files; {fill}; ln -s $PWD/b/x/* a/x; ln -s a/x data"),
            "b.cut/x",
        ),
        (
            format!(
                "files=a/x; mkdir $files; {fill}; ln -s ../a.cut/x b/l; ln -s ../a/x b/m
                ln -s b/m data"
            ),
            "b.cut/l",
        ),
    ] {
        let Some(machine) = Machine::new() else { return };
        machine.sh(&script);
        run(&mut machine.start("data"), DiskOp::List { prefix: "1".into() }).await;
        machine.cut_power();
        for n in 1..=40 {
            let found = fs::read_to_string(machine.path(&format!("{kept}/{n}")));
            assert_eq!(found.ok(), Some(format!("{n}\n")), "{script}");
        }
    }
}

#[tokio::test]
async fn a_probe_reaches_the_disk_itself_and_needs_no_room() {
    let Some(machine) = Machine::new() else { return };
    let mut disk = machine.start("a/data");
    machine.sh("cat /dev/zero 2>/dev/null > a/filler || true; cat a/data/* > /dev/null");
    assert_eq!(run(&mut disk, DiskOp::Probe).await, DiskReply::Done);

    machine.sh("fsfreeze -f a");
    let is_held = {
        let mut probe = std::pin::pin!(run(&mut disk, DiskOp::Probe));
        let early = tokio::time::timeout(std::time::Duration::from_millis(200), &mut probe).await;
        machine.sh("fsfreeze -u a");
        early.is_err() && probe.await == DiskReply::Done
    };
    assert!(is_held, "a frozen file system answered");

    // The device now fails every read, and the page cache still has the files.
    machine
        .sh("truncate -s 0 a.img; losetup -c $(losetup -nO NAME -j a.img); test -s a/data/OWNER");
    assert!(attempt(&mut disk, DiskOp::Probe).await.is_err());
}

#[tokio::test]
async fn a_volume_that_makes_no_more_files_is_full_and_still_takes_journals() {
    for (folder, fill) in [
        ("pool/data", "umount pool; mergerfs -o minfreespace=1G $PWD/a pool"),
        ("a/data", "cd a; seq $(df --output=iavail . | tail -1) | xargs touch"),
    ] {
        let Some(machine) = Machine::new() else { return };
        let lacks_files = async |disk: &mut Disk| {
            matches!(run(disk, DiskOp::Survey).await, DiskReply::Space { lacks_files: true, .. })
        };
        assert!(!lacks_files(&mut machine.start("a/old")).await);
        machine.sh(&format!("cp -r a/old a/data; {fill}"));
        let mut disk = machine.start(folder);
        let make = |name: String| DiskOp::Append { file: name.into(), parts: vec![], sync: true };
        let mut made = 0;
        while attempt(&mut disk, make(format!("chunks-{made}"))).await.is_ok() {
            made += 1;
        }
        assert!(made > 0 && lacks_files(&mut disk).await);
        assert!(attempt_in(Area::Views, &mut disk, make("views-1".into())).await.is_ok());
    }
}

#[tokio::test]
async fn a_pool_that_stays_full_makes_as_many_files_as_it_removes() {
    let Some(machine) = Machine::new() else { return };
    run(&mut machine.start("a/old"), DiskOp::Survey).await;
    machine.sh("cp -r a/old a/data; umount pool; mergerfs -o minfreespace=1G $PWD/a pool");
    let mut disk = machine.start("pool/data");
    for number in 0..100 {
        let (file, bytes) = (format!("views-{}", number % 2), format!("{number}"));
        let (file, parts) = (|| file.as_str().into(), vec![bytes.clone().into()]);
        let mut run = async |op| attempt_in(Area::Views, &mut disk, op).await.unwrap();
        run(DiskOp::Append { file: file(), parts, sync: false }).await;
        let read = run(DiskOp::Read { file: file(), offset: 0, len: 9 }).await;
        assert_eq!(read, DiskReply::Data(bytes.into()));
        run(DiskOp::Remove { file: file() }).await;
    }
}

/// Writes all that a survey promises on a pool of two disks, as a checkpoint would. Gives how many
/// MiB that was, and how many found room.
async fn fill_pool(options: &str, modes: [&str; 2]) -> Option<(u64, u64)> {
    let (machine, [a, b]) = (Machine::new()?, modes);
    machine.sh(&format!(
        "umount pool; for it in a b; do
        fallocate -l $(($(df -BM --output=avail $it | tr -dc 0-9) - 60))M $it/filler; done
        mergerfs -o minfreespace=40M,{options} $PWD/a={a}:$PWD/b={b} pool"
    ));
    let mut disk = machine.start("pool/data");
    run(&mut disk, DiskOp::Survey).await;
    let DiskReply::Space { free, .. } = run(&mut disk, DiskOp::Survey).await else { panic!() };
    let (promised, mut written, mut failures) = ((free >> 20) - 1, 0, 0);
    while written < promised && failures < 10 {
        let file = format!("roles-{}-{failures}", written / 8).into();
        let append = DiskOp::Append { file, parts: vec![vec![1; 1 << 20].into()], sync: true };
        match attempt_in(Area::Roles, &mut disk, append).await {
            Ok(_) => written += 1,
            Err(DiskError::Full) => failures += 1,
            Err(other) => panic!("{other:?} is no lack of room"),
        }
    }
    assert!(b == "RW" || !machine.path("b/data").exists());
    Some((promised, written))
}

#[tokio::test]
async fn a_journal_can_use_all_that_a_pool_of_several_disks_is_said_to_have_free() {
    for (policy, second, least) in [
        ("mfs", "RW", 100),
        ("ff", "RW", 100),
        ("epmfs", "RW", 50),
        ("epmfs,moveonenospc=true", "RW", 100),
        ("mfs", "NC", 50),
    ] {
        let options = format!("category.create={policy}");
        let Some((promised, written)) = fill_pool(&options, ["RW", second]).await else { return };
        assert!(
            written == promised && promised > least,
            "{policy}, {second}: {written} of {promised} MiB"
        );
    }
}

#[tokio::test]
async fn a_write_that_its_disk_had_no_room_for_is_made_again_on_another_of_the_pool() {
    let Some(machine) = Machine::new() else { return };
    machine.sh("umount pool
        fallocate -l $(($(df -BM --output=avail a | tr -dc 0-9) - 3))M a/filler
        mergerfs -o minfreespace=100K,category.create=ff $PWD/a:$PWD/b pool");
    let mut disk = machine.start("pool/data");
    let mut run = async |op| attempt_in(Area::Roles, &mut disk, op).await;
    let parts = || vec![vec![1; 64 << 20].into()];
    let append = |file: &str| DiskOp::Append { file: file.into(), parts: parts(), sync: true };
    assert_eq!(run(append("roles-1")).await, Err(DiskError::Full));
    run(DiskOp::Remove { file: "roles-1".into() }).await.unwrap();
    assert_eq!(run(append("roles-2")).await, Ok(DiskReply::Done));
}

// Without root these do nothing, so they can't be marked as ones that should panic.
#[tokio::test]
async fn known_issue_a_pool_that_hides_its_disks_promises_more_than_a_checkpoint_can_use() {
    let filled = fill_pool("category.create=mfs,xattr=nosys", ["RW"; 2]).await;
    assert!(
        filled.is_none_or(|(promised, written)| written < promised),
        "the known issue is fixed"
    );
}

/// Makes a file in a folder that has no spare ones, once `fill` has run.
async fn make_without_spares(folder: &str, fill: &str) -> Option<Result<DiskReply, DiskError>> {
    let machine = Machine::new()?;
    run(&mut machine.start("a/old"), DiskOp::Survey).await;
    machine.sh(&format!("cp -r a/old a/data; rm a/data/ballast-*; {fill}"));
    let make = DiskOp::Append { file: "views-1".into(), parts: vec![], sync: true };
    Some(attempt_in(Area::Views, &mut machine.start(folder), make).await)
}

#[tokio::test]
async fn a_pool_that_an_earlier_release_filled_still_takes_journals() {
    let fill = "umount pool; mergerfs -o minfreespace=1G $PWD/a pool";
    assert!(make_without_spares("pool/data", fill).await.is_none_or(|it| it.is_ok()));
}

#[tokio::test]
async fn known_issue_a_folder_that_an_earlier_release_filled_has_no_spare_files() {
    let fill = "cd a; seq $(df --output=iavail . | tail -1) | xargs touch";
    let made = make_without_spares("a/data", fill).await;
    assert!(made.is_none_or(|it| it == Err(DiskError::Full)), "the known issue is fixed");
}

#[tokio::test]
async fn a_disk_that_comes_back_as_a_new_mount_takes_no_write_from_this_start() {
    let Some(machine) = Machine::new() else { return };
    let mut disk = machine.start("a/data");
    let append = || DiskOp::Append { file: "f".into(), parts: vec!["x".into()], sync: true };
    run(&mut disk, append()).await;
    machine.sh("cp a.img new.img; umount -l a; mount -o loop new.img a");
    assert!(attempt(&mut disk, append()).await.is_err() && disk.is_replaced());
}

#[tokio::test]
async fn a_read_from_a_stalled_pool_does_not_hold_its_caller() {
    let Some(machine) = Machine::new() else { return };
    machine.sh("umount pool");
    let mut pool = Command::new("mergerfs");
    pool.args(["-f", "-o", "minfreespace=1M,cache.attr=0"]);
    let mut pool = pool.args(["a", "pool"].map(|it| machine.path(it))).spawn().unwrap();
    machine.sh("timeout 60 sh -c 'until mountpoint -q pool; do sleep 0.05; done'");
    let mut disk = machine.start("pool/data");
    let read = DiskOp::Read { file: "f".into(), offset: 0, len: 1 };
    run(&mut disk, DiskOp::Append { file: "f".into(), parts: vec!["x".into()], sync: true }).await;
    run(&mut disk, read.clone()).await;

    let id = pool.id();
    machine.sh(&format!(
        "kill -STOP {id}; while grep -h ^State /proc/{id}/task/*/status | grep -qv stopped; do :; done"
    ));
    let (returned, wait) = std::sync::mpsc::channel();
    let request = DiskRequest { tag: DiskTag { area: Area::Chunks, id: 0 }, op: read };
    std::thread::spawn(move || returned.send(disk.submit(request)));
    let result = wait.recv_timeout(std::time::Duration::from_secs(10));
    pool.kill().unwrap();
    pool.wait().unwrap();
    assert_eq!(result, Ok(None));
}

#[tokio::test]
async fn known_issue_a_pool_that_keeps_a_folder_on_one_disk_is_full_at_that_disks_minfreespace() {
    let Some(machine) = Machine::new() else { return };
    run(&mut machine.start("a/old"), DiskOp::Survey).await;
    machine.sh("cp -r a/old a/data; umount pool; fallocate -l 300M a/filler
        mergerfs -o minfreespace=100M,moveonenospc=true $PWD/a:$PWD/b pool");
    let survey = run(&mut machine.start("pool/data"), DiskOp::Survey).await;
    let DiskReply::Space { free, lacks_files, .. } = survey else { panic!("{survey:?}") };
    assert!(free > 300 << 20 && lacks_files, "the known issue is fixed");
}

#[test]
fn known_issue_no_folder_can_be_marked_on_a_volume_that_makes_no_files() {
    let Some(machine) = Machine::new() else { return };
    let folder = machine.path("small/data");
    machine.sh("mkdir small; mount -t tmpfs -o nr_inodes=64 small small");
    drop(DataFolder::open(&folder, FabricId(1), "a").unwrap());
    machine.sh("cd small; seq $(df --output=iavail . | tail -1) | xargs touch");
    let marked = [crate::mark_for_take_over(&folder), crate::mark_vacated(&folder)];
    machine.sh("umount -l small");
    let is_full = |error: anyhow::Error| format!("{error:#}").contains("No space left");
    assert!(marked.into_iter().all(|it| it.is_err_and(is_full)), "the known issue is fixed");
}
