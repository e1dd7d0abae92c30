//! Measures the chunk store on real files, without a network. It needs Linux's `/proc`.

mod folder;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use folder::Folder;
use selvedge_chunks::Notice;
use selvedge_types::{
    Bytes, Duration, FabricId, Hash, Incarnation, PeerId, Rng, SlotId, TrustLevel,
};
use selvedge_view::{Applicant, Edit, Founding, Grace, RULES, View};
use std::{fs, path::PathBuf, sync::Arc, time::Instant};

/// The allocator that peers use, since its size classes decide what the index really costs.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    task: Task,
    dir: PathBuf,
    /// How many chunks the folder is to hold, or holds.
    #[arg(long, default_value_t = 1_000_000)]
    count: u64,
    #[arg(long, default_value_t = 256)]
    size: usize,
    /// Chunks in each group commit.
    #[arg(long, default_value_t = 1024)]
    batch: u64,
    #[arg(long, default_value_t = 49)]
    slots: u32,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Task {
    /// Writes the chunks, and ends by `abort`, so that nothing is closed.
    Fill,
    /// Opens the folder and reads chunks at random.
    Reopen,
    /// Has a copy of the folder, at DIR.copy, miss more and more chunks and catch up.
    CatchUp,
}

fn chunk(number: u64, size: usize) -> (Hash, Bytes) {
    let mut body = vec![0; size];
    Rng::new(number).fill(&mut body);
    (Hash::of(&body), body.into())
}

/// The number after `key` in one of this process's status files.
fn figure(file: &str, key: &str) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    let (_, rest) = text.split_once(key).context("the kernel does not report it")?;
    Ok(rest.split_whitespace().next().unwrap_or_default().parse()?)
}

/// Microseconds of CPU, the kernel's included.
fn cpu() -> Result<f64> {
    // The kernel brings the figure up to date when the thread gives way.
    std::thread::yield_now();
    Ok(figure("schedstat", "")? / 1e3)
}

fn fill(args: &Args) -> Result<()> {
    let mut folder = Folder::open(&args.dir, args.slots)?;
    let (start, before) = (Instant::now(), cpu()?);
    let mut making = 0.0;
    for first in (0..args.count).step_by(args.batch as usize) {
        let began = Instant::now();
        let numbers = first..args.count.min(first + args.batch);
        let chunks = numbers.map(|number| chunk(number, args.size)).collect();
        making += began.elapsed().as_secs_f64();
        folder.put(chunks)?;
    }
    let count = args.count as f64;
    println!(
        "{:.0} puts/s, {:.2} us of CPU a put, {:.2} bytes written a byte, peak {:.1} MB, {:.1} MB resident",
        count / (start.elapsed().as_secs_f64() - making),
        (cpu()? - before - making * 1e6) / count,
        figure("io", "write_bytes:")? / count / args.size as f64,
        figure("status", "VmHWM:")? * 1.024e-3,
        figure("status", "RssAnon:")? * 1.024e-3,
    );
    std::process::abort()
}

fn reopen(args: &Args) -> Result<()> {
    let (start, before) = (Instant::now(), figure("status", "RssAnon:")?);
    let mut folder = Folder::open(&args.dir, args.slots)?;
    ensure!(folder.read(chunk(args.count - 1, args.size).0).is_some(), "it is lost");
    println!(
        "serves after {:.3} s, {:.1} resident bytes a chunk, peak {:.1} MB",
        start.elapsed().as_secs_f64(),
        (figure("status", "RssAnon:")? - before) * 1024.0 / args.count as f64,
        figure("status", "VmHWM:")? * 1.024e-3,
    );
    let mut rng = Rng::new(1);
    let reads = args.count.min(100_000);
    let names: Vec<_> = (0..reads).map(|_| chunk(rng.below(args.count), args.size).0).collect();
    let before = cpu()?;
    for name in names {
        ensure!(folder.read(name).is_some_and(|body| body.len() == args.size), "{name} is lost");
    }
    println!("{:.2} us of CPU a read", (cpu()? - before) / reads as f64);
    Ok(())
}

fn view_of_two(slots: u32) -> Result<Arc<View>> {
    let applicant = |number: u16| Applicant {
        name: format!("p{number}").into(),
        site: "here".into(),
        address: ([127, 0, 0, 1], 1 + number).into(),
        weight: 1,
        kinds: Vec::new(),
    };
    let admit = |number| Edit::Admit {
        applicant: applicant(number).into(),
        incarnation: Incarnation(1),
        predecessor: None,
        trust_level: TrustLevel::Trusted,
        rules: RULES,
    };
    let (members, grace) = ((0..2).map(applicant).collect(), Grace::default());
    let founding = Founding { fabric: FabricId(1), slots, members, declared: Vec::new(), grace };
    Ok(View::found(founding)?.prepare((0..2).map(admit).collect()).1.into())
}

fn catch_up(args: &Args) -> Result<()> {
    let view = view_of_two(args.slots)?;
    let copy = args.dir.with_added_extension("copy");
    let mut pair = [Folder::open(&args.dir, args.slots)?, Folder::open(&copy, args.slots)?];
    for (me, folder) in (0..).zip(&mut pair) {
        folder.chunks.on_view(&mut folder.bench.cx(), view.clone(), Some(PeerId(me)));
    }
    let mut next = pair[0].chunks.stats().chunks;
    for missed in [0, 1, 10, 100, 1000, 10_000, 100_000] {
        pair[0].put((next..next + missed).map(|number| chunk(number, 64)).collect())?;
        next += missed;
        let (before, mut learning) = (cpu()?, args.slots);
        for slot in (0..args.slots).map(SlotId) {
            let Folder { bench, chunks, .. } = &mut pair[1];
            chunks.learn(&mut bench.cx(), slot, PeerId(0), (view.slot(slot).epoch, 0), 0);
        }
        let (mut trips, mut bytes) = (0, 0);
        while learning > 0 || pair[1].chunks.stats().chunks < next {
            trips += u32::from(learning > 0);
            for from in [1, 0] {
                for notice in pair[from].settle() {
                    ensure!(notice != Notice::Learned { ticket: 0, ok: false }, "a learn failed");
                    learning -= u32::from(matches!(notice, Notice::Learned { .. }));
                }
                let sender = view.endpoint(PeerId(from as u32)).context("it is a member")?;
                for send in std::mem::take(&mut pair[from].bench.out.sends) {
                    bytes += send.frame.head.len();
                    let Folder { bench, chunks, .. } = &mut pair[1 - from];
                    chunks.on_frame(
                        &mut bench.cx(),
                        sender,
                        send.frame.open()?,
                        send.frame.body.clone(),
                    )?;
                    bench.now = bench.now + Duration::from_micros(20);
                }
                pair[from].bench.now = pair[from].bench.now + Duration::from_millis(10);
            }
        }
        let (cpu, trips) = ((cpu()? - before) / 1e3, trips - 1);
        println!(
            "missed {missed}: {trips} round trips to learn, {bytes} bytes besides bodies, {cpu:.1} ms of CPU"
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    match args.task {
        Task::Fill => fill(&args),
        Task::Reopen => reopen(&args),
        Task::CatchUp => catch_up(&args),
    }
}
