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
    disk.start_on_thread(DiskRequest { tag: DiskTag { area: Area::Chunks, id: 0 }, op });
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
