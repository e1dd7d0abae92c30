//! The stock program: every command, and the role kind `list`.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    selvedge_types::X.store(
        std::env::var("X").map_or(0, |x| x.parse().unwrap()),
        std::sync::atomic::Ordering::Relaxed,
    );
    selvedge::Program::new().main()
}
