//! What `#[stored]` makes of each shape of type, and of serde's attributes.

use selvedge_role::{Foreign, Stored, stored};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a build with this type stores after it has read `json`.
fn rewritten<T: Stored>(json: &str) -> Result<String, String> {
    let value: T = serde_json::from_str(json).map_err(|error| error.to_string())?;
    Ok(serde_json::to_string(&value).unwrap())
}

#[track_caller]
fn keeps<T: Stored>(json: &str) {
    assert_eq!(rewritten::<T>(json).as_deref(), Ok(json));
}

#[track_caller]
fn refuses<T: Stored>(json: &str) {
    let error = rewritten::<T>(json).unwrap_err();
    assert!(error.contains("unknown field") && error.contains("paid"), "{error}");
}

#[stored]
#[derive(Default)]
struct Note {
    n: u8,
}

#[test]
fn unknown_fields_keep_their_text() {
    let deep = format!("{}{}", "[".repeat(300), "]".repeat(300));
    let (wide, long) = (u128::MAX.to_string(), "0.1000000000000000000001");
    for value in [&*wide, long, "1e400", "-0", r#"{"b": 1, "a": 2, "a": 3}"#, &deep] {
        keeps::<Note>(&format!(r#"{{"n":1,"paid":{value},"rest":null,"a\"é":[]}}"#));
    }
}

#[test]
fn so_do_those_of_a_record_in_any_enum() {
    #[stored]
    #[serde(tag = "type")]
    enum Inline {
        Unit,
        Fields { n: u8 },
        Note(Note),
    }

    #[stored]
    #[serde(tag = "type", content = "it")]
    enum Beside {
        Unit,
        Note(Note),
    }

    #[stored]
    #[serde(untagged)]
    enum Bare {
        Note(Note),
    }

    #[stored]
    enum Plain {
        Fields { n: u8 },
        Note(Note),
    }

    let fields = r#""n":1,"paid":{"b":[-1,0.5,1e+30,null],"a":"\"","c":true}"#;
    keeps::<Inline>(&format!(r#"{{"type":"Note",{fields}}}"#));
    keeps::<Beside>(&format!(r#"{{"type":"Note","it":{{{fields}}}}}"#));
    keeps::<Bare>(&format!("{{{fields}}}"));
    keeps::<Plain>(&format!(r#"{{"Note":{{{fields}}}}}"#));

    keeps::<Inline>(r#"{"type":"Unit"}"#);
    refuses::<Inline>(r#"{"type":"Unit","paid":1}"#);
    refuses::<Inline>(r#"{"type":"Fields","n":1,"paid":1}"#);
    refuses::<Plain>(r#"{"Fields":{"n":1,"paid":1}}"#);
    assert!(rewritten::<Beside>(r#"{"type":"Unit","paid":1}"#).is_err());
    assert!(rewritten::<Beside>(r#"{"type":"Unit","it":{"paid":1}}"#).is_err());
}

#[test]
fn a_closed_type_refuses_them() {
    #[stored(closed)]
    #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
    struct Tag {
        n: u8,
    }

    #[stored(closed)]
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Mark<T> {
        None,
        Tag(T),
    }

    keeps::<BTreeSet<Mark<Tag>>>(r#"["None",{"Tag":{"n":1}}]"#);
    refuses::<BTreeSet<Mark<Tag>>>(r#"[{"Tag":{"n":1,"paid":1}}]"#);
}

#[test]
fn serdes_other_attributes_apply() {
    #[stored]
    #[derive(Default, Serialize, Deserialize)]
    #[serde(default, rename_all = "UPPERCASE")]
    struct Tree<T: Default = u8> {
        #[serde(alias = "old")]
        value: T,
        #[serde(rename = "rest", default = "Self::seven")]
        remainder: u8,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        r#in: Vec<Self>,
        #[cfg(any())]
        absent: Missing,
    }

    impl<T: Default> Tree<T> {
        fn seven() -> u8 {
            7
        }
    }

    #[stored]
    #[serde(transparent)]
    struct Wrapper {
        note: Note,
    }

    #[stored]
    struct Pair<A, B>(A, Option<Box<B>>);

    let written = r#"{"VALUE":1,"rest":7,"IN":[{"VALUE":0,"rest":2,"value":3}]}"#;
    assert_eq!(rewritten::<Tree>(r#"{"old":1,"IN":[{"rest":2,"value":3}]}"#).unwrap(), written);
    keeps::<Pair<u8, Wrapper>>(r#"[1,{"n":1,"paid":2}]"#);
}

/// It stands for another crate's type, which ignores unknown fields.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "shape")]
enum Shape {
    Ring {
        #[serde(skip_serializing_if = "Option::is_none")]
        hole: Option<Box<Shape>>,
    },
}

#[test]
fn a_foreign_type_keeps_its_json_and_drops_no_field() {
    #[stored]
    struct Plot {
        #[stored(foreign)]
        id: uuid::Uuid,
        #[stored(foreign)]
        #[serde(with = "uuid::serde::simple")]
        short: uuid::Uuid,
        #[stored(foreign)]
        #[serde(skip_serializing_if = "Option::is_none")]
        shapes: Option<Vec<Shape>>,
    }

    #[stored]
    #[serde(tag = "type")]
    enum Event {
        Drawn { shape: Foreign<Shape> },
    }

    let id = "67e55044-10b1-426f-9247-bb680e5fe0c8";
    let ids = format!(r#""id":"{id}","short":"{}""#, id.replace('-', ""));
    let (ring, newer) =
        (r#"{"shape":"Ring"}"#, r#"{"shape":"Ring","hole":{"shape":"Ring","paid":0}}"#);
    keeps::<Plot>(&format!("{{{ids}}}"));
    keeps::<Plot>(&format!(r#"{{{ids},"shapes":[{ring}]}}"#));
    refuses::<Plot>(&format!(r#"{{{ids},"shapes":[{ring},{newer}]}}"#));
    keeps::<Event>(&format!(r#"{{"type":"Drawn","shape":{ring}}}"#));
    refuses::<Event>(&format!(r#"{{"type":"Drawn","shape":{newer}}}"#));
    keeps::<BTreeMap<Foreign<uuid::Uuid>, Foreign<u128>>>(&format!(r#"{{"{id}":{}}}"#, u128::MAX));

    // A client may spell a value otherwise.
    let loud = format!("{:?}", id.to_uppercase());
    assert_eq!(rewritten::<Foreign<uuid::Uuid>>(&loud), Ok(format!("{id:?}")));
    assert_eq!(rewritten::<Foreign<Shape>>(r#"{ "hole": null, "shape": "Ring" }"#).unwrap(), ring);
}

#[stored]
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    n: u8,
}

#[test]
#[allow(clippy::mutable_key_type, reason = "no comparison looks at a `Rest`")]
fn a_field_of_one_element_does_not_hide_its_loss_from_another() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Entry {
        Bill { paid: u8 },
        Gift {},
    }

    #[stored]
    struct Set(#[stored(foreign)] BTreeSet<Line>);

    refuses::<Foreign<Vec<Entry>>>(r#"[{"type":"Bill","paid":1},{"type":"Gift","paid":2}]"#);
    assert!(rewritten::<Set>(r#"[{"n":1,"paid":1},{"n":1,"paid":2}]"#).is_err());
}

#[test]
fn records_in_a_foreign_field_keep_their_rest_from_all_but_outsiders() {
    #[stored]
    struct Book {
        #[stored(foreign)]
        lines: BTreeMap<uuid::Uuid, Vec<Line>>,
    }

    let book = |line: &str| format!(r#"{{"lines":{{"{}":[{line}]}}}}"#, uuid::Uuid::nil());
    for line in [r#"{"n":1,"paid":{"by":[2]},"z":3}"#, r#"{"n":1,"paid":null}"#] {
        keeps::<Book>(&book(line));
        let mut read: Book = serde_json::from_str(&book(line)).unwrap();
        assert!(read.drop_rest());
        assert_eq!(serde_json::to_string(&read).unwrap(), book(r#"{"n":1}"#));
        assert!(!read.drop_rest());
    }
}

#[test]
fn a_closed_type_hides_no_rest_in_a_foreign_one() {
    #[stored(closed)]
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct Key(#[stored(foreign)] Line);

    let twins = r#"[{"n":1,"paid":1},{"n":1,"paid":2}]"#;
    refuses::<BTreeSet<Foreign<Line>>>(twins);
    refuses::<BTreeSet<Key>>(twins);
    keeps::<BTreeSet<Key>>(r#"[{"n":1}]"#);
}

#[test]
fn raw_json_in_a_foreign_type_is_no_rest() {
    #[derive(Serialize, Deserialize)]
    struct Letter {
        body: Option<selvedge_role::Json>,
    }

    impl PartialEq for Letter {
        fn eq(&self, other: &Letter) -> bool {
            self.body.as_ref().map(|it| it.get()) == other.body.as_ref().map(|it| it.get())
        }
    }

    keeps::<Foreign<Letter>>(r#"{"body":{"paid":1}}"#);
    keeps::<serde_json::Map<String, selvedge_role::Value>>(r#"{"paid":1}"#);
}

/// Such values are written without a check.
#[test]
fn a_plain_map_reads_back_whatever_its_keys() {
    #[stored(closed)]
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct Id<T>(T);

    #[stored(closed)]
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Side {
        Left,
        Nested(u8),
    }

    fn check<K: selvedge_role::Closed + Ord>(key: K) {
        let map = BTreeMap::from([(key, ())]);
        assert!(map.is_plain(50));
        if let Ok(json) = serde_json::to_string(&map) {
            assert!(serde_json::from_str(&json).is_ok_and(|it| map.is_same(&it)), "{json}");
        }
    }

    macro_rules! keys {
        ($($key:expr),*) => {$(check($key); check(Id($key)); check(Box::new($key));)*};
    }
    use selvedge_types::{Bytes, Duration, Generation, Hash, PinId};
    use std::num::{NonZero, Saturating, Wrapping};
    keys!(true, '"', (), (1u8,), vec![1u8], i128::MIN, u128::MAX, Side::Left, Side::Nested(1));
    keys!(None::<u8>, Some(1u8), Some(String::from("null")), Some(Side::Left), Some(false));
    keys!(Saturating(u128::MAX), Saturating(i128::MIN), Saturating(-1i8), Wrapping(1u8));
    keys!(NonZero::<u128>::MAX, NonZero::<i8>::MIN, std::cmp::Reverse(1u8), Duration::MAX);
    keys!(Bytes::from("a"), Hash::of(b""), PinId(u64::MAX), Generation(u64::MAX));
}

#[test]
fn parameters_may_have_defaults_and_a_files_list_needs_no_attribute() {
    #[stored]
    struct Upload<T = selvedge_types::file::ChunkList, const N: usize = 1> {
        list: T,
    }

    keeps::<Upload>(r#"{"list":{"depth":0,"parts":[]},"paid":1}"#);
}
