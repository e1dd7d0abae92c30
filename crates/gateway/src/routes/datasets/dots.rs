//! The steps `.` and `..` in an address, which some clients leave to the server.

use hyper::Uri;

/// The address without them, as RFC 3986 has it. One that would leave `/d/` stays as it is.
pub fn removed(uri: &Uri) -> Option<Uri> {
    let mut steps =
        uri.path().strip_prefix("/d/").filter(|_| uri.path().contains("/."))?.split('/');
    let mut kept = Vec::new();
    for step in steps.clone() {
        match step {
            "." => {}
            ".." => _ = kept.pop()?,
            _ => kept.push(step),
        }
    }
    kept.extend(matches!(steps.next_back(), Some("." | "..")).then_some(""));
    let query = uri.query().map(|it| format!("?{it}")).unwrap_or_default();
    format!("/d/{}{query}", kept.join("/")).parse().ok()
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_whole_and_unescaped_steps_go() {
        for (asked, meant) in [
            ("/d/a/1/./Packages?x=/./", "/d/a/1/Packages?x=/./"),
            ("/d/a/1/b/../c/.", "/d/a/1/c/"),
            ("/d/a/1/b/..", "/d/a/1/"),
            ("/d/a/1/.b/%2E%2E/.../c", "/d/a/1/.b/%2E%2E/.../c"),
            ("/d/../v1/status", "/d/../v1/status"),
        ] {
            let asked = asked.parse().unwrap();
            assert_eq!(super::removed(&asked).unwrap_or(asked), meant);
        }
    }
}
