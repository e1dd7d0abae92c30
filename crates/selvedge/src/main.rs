//! The stock program: every command, and the stock roles.

mod allocator;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

fn main() -> std::process::ExitCode {
    selvedge::Program::new().main()
}
