//! The program as of last week.

fn main() -> std::process::ExitCode {
    upgrade::last_week::program().main()
}
