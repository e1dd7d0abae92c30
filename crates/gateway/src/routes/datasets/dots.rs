//! The steps `.` and `..` in an address, which some clients leave to the server.

use hyper::Uri;
use percent_encoding::percent_decode_str;

/// The address without them, as RFC 3986 has it. One that would leave `/d/` stays as it is, and so
/// does one that a proxy may have judged as another.
pub fn removed(uri: &Uri) -> Option<Uri> {
    let mut steps =
        uri.path().strip_prefix("/d/").filter(|_| uri.path().contains("/."))?.split('/');
    let mut kept = Vec::<&str>::new();
    for step in steps.clone() {
        match step {
            "." => {}
            ".." => _ = kept.pop().filter(|it| is_one_name(it))?,
            _ => kept.push(step),
        }
    }
    kept.extend(matches!(steps.next_back(), Some("." | "..")).then_some(""));
    let query = uri.query().map(|it| format!("?{it}")).unwrap_or_default();
    format!("/d/{}{query}", kept.join("/")).parse().ok()
}

/// nginx matches its rules against a path that is decoded, and whose slashes are merged.
fn is_one_name(step: &str) -> bool {
    let name = Vec::from_iter(percent_decode_str(step));
    !matches!(&name[..], b"" | b"." | b"..") && !name.contains(&b'/')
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

    #[test]
    fn no_step_goes_that_a_proxy_counts_otherwise() {
        for asked in [
            "/d/closed/1/..%2F..%2Fopen%2Fx/../f",
            "/d/closed/1/%2E%2E/.%2e/open/a%2fb%2fc%2fd%2fe/../../../../f",
            "/d/open/a%2Fb/../../closed/1/f",
            "/d/closed//../1/f",
            "/d/closed/%2E/../1/f",
        ] {
            assert_eq!(super::removed(&asked.parse().unwrap()), None, "{asked}");
        }
    }
}
