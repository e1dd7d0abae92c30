//! The program as of this week.

fn main() -> std::process::ExitCode {
    upgrade::this_week::program().main()
}
