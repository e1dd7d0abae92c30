//! The stock program: every command, and the stock roles.

#[global_allocator]
static ALLOCATOR: selvedge::Allocator = selvedge::Allocator;

fn main() -> std::process::ExitCode {
    selvedge::Program::new().main()
}
