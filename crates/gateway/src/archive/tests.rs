use super::*;
use selvedge_types::Rng;

#[test]
fn an_old_archive_marks_a_folder_only_by_its_slash() {
    let root = |kind| {
        let mut header = tar::Header::new_old();
        header.set_entry_type(kind);
        header.set_size(0);
        header.set_mode(0o755);
        let mut archive = tar::Builder::new(Vec::new());
        archive.append_data(&mut header, "empty/", io::empty()).unwrap();
        build(&archive.into_inner().unwrap()[..], &mut Vec::new()).unwrap()
    };
    assert_eq!(root(EntryType::Regular), root(EntryType::Directory));
}

/// An archive of one file with these pax records, which are in a header of this `kind`.
fn with_records(kind: EntryType, records: &[(&str, &str)], data: &[u8]) -> Vec<u8> {
    let record = |(key, value): &(&str, &str)| {
        let rest = format!(" {key}={value}\n");
        let length = (rest.len()..).find(|it| *it == rest.len() + it.to_string().len());
        format!("{}{rest}", length.unwrap())
    };
    let mut archive = tar::Builder::new(Vec::new());
    let records = String::from_iter(records.iter().map(record));
    for (kind, data) in [(kind, records.as_bytes()), (EntryType::Regular, data)] {
        let mut header = tar::Header::new_ustar();
        header.set_entry_type(kind);
        header.set_size(data.len() as u64);
        header.set_mode(0o644);
        header.set_mtime(1);
        archive.append_data(&mut header, "a/f", data).unwrap();
    }
    archive.into_inner().unwrap()
}

fn sparse(size: u64) -> Vec<u8> {
    let records = [("GNU.sparse.major", "1"), ("GNU.sparse.realsize", &size.to_string())];
    with_records(EntryType::XHeader, &records, format!("{:\0<512}data", "1\n2\n4\n").as_bytes())
}

fn built(archive: &[u8]) -> Result<Node> {
    build(archive, &mut Vec::new())
}

#[test]
fn holes_are_limited() {
    assert_eq!(built(&sparse(1 << 20)).unwrap().totals.bytes, 1 << 20);
    assert!(built(&sparse(1 << 62)).unwrap_err().to_string().contains("TiB of holes"));
}

#[test]
fn a_global_header_may_say_nothing_that_would_be_lost() {
    let global = |key| built(&with_records(EntryType::XGlobalHeader, &[(key, "1")], b"text"));
    assert_eq!(global("comment").unwrap().totals.files, 1);
    for key in ["mtime", "path", "linkpath", "size", "GNU.sparse.realsize"] {
        assert!(global(key).unwrap_err().to_string().contains("a global pax header"), "{key}");
    }
}

#[test]
fn a_damaged_archive_is_built_or_refused() {
    let records = [("path", "b/../c"), ("mtime", "-1.5"), ("size", "4"), ("linkpath", "x")];
    let samples = [
        sparse(100),
        with_records(EntryType::XHeader, &records, b"text"),
        with_records(EntryType::XHeader, &records[1..], b"text"),
        with_records(EntryType::XGlobalHeader, &[("comment", "a\nb")], b"text"),
        with_records(EntryType::GNULongName, &records[..1], b"text"),
    ];
    let letters = b"0123456789 \n\0=./-xgLKS\x80\xff";
    let (mut rng, mut outcomes) = (Rng::new(1), [0; 2]);
    let mut below = |end: usize| rng.u64() as usize % end;
    for _ in 0..10_000 {
        let mut archive = samples[below(samples.len())].clone();
        for _ in 0..=below(3) {
            // Where headers have their names, sizes, times and types, and where data begins.
            let field = [0..60, 124..148, 156..157][below(3)].clone();
            archive[512 * below(4) + field.start + below(field.len())] =
                letters[below(letters.len())];
        }
        for at in [0, 1024] {
            let mut header = tar::Header::from_byte_slice(&archive[at..at + 512]).clone();
            header.set_cksum();
            archive[at..at + 512].copy_from_slice(header.as_bytes());
        }
        outcomes[usize::from(built(&archive).is_ok())] += 1;
    }
    assert!(outcomes.iter().all(|&it| it > 500), "{outcomes:?}");
}
