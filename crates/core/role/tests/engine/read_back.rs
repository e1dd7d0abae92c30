//! "A turn fails if a value that it stores or sends would read back differently."

use crate::shuffled::HashSet;
use crate::world::World;
use futures_util::{join, try_join};
use selvedge_role::{Context, Flow, Map, Registry, Result, role};
use serde::{Deserialize, Serialize};

macro_rules! case {
    ($name:ident, $value:expr, $($item:item)*) => {
        #[test]
        fn $name() {
            $(#[allow(dead_code)] #[derive(Debug, Serialize, Deserialize)] $item)*

            #[derive(Default, Serialize, Deserialize)]
            struct Shelf {
                kept: Option<Kept>,
            }

            #[role(kind = "shelf", crate = selvedge_role)]
            impl Shelf {
                pub fn store(&mut self) -> String {
                    self.kept = Some($value);
                    self.show()
                }

                pub fn show(&self) -> String {
                    format!("{:?}", self.kept)
                }
            }

            let mut world = World::new(Registry::default().with_role::<Shelf>());
            if let Ok(stored) = world.call(Shelf::at("a").store()) {
                assert_eq!(world.call(Shelf::at("a").show()), Ok(stored));
            }
        }
    };
}

// serde shows nothing that tells these two from what is read back, and `Shelf` has no `Debug`.
case!(
    an_untagged_variant_with_the_same_contents_becomes_the_first,
    Kept::Debit(5),
    #[serde(untagged)]
    enum Kept {
        Credit(u64),
        Debit(u64),
    }
);
case!(
    a_skipped_field_becomes_its_default,
    Kept { n: 1, seen: 7 },
    struct Kept {
        n: u64,
        #[serde(skip)]
        seen: u64,
    }
);

case!(
    a_list_becomes_a_set,
    Kept::Ranking(vec![3, 1, 2]),
    #[serde(untagged)]
    enum Kept {
        Tags(std::collections::BTreeSet<u64>),
        Ranking(Vec<u64>),
    }
);
case!(
    a_refund_becomes_a_charge,
    Kept::Refund { cents: 5, why: None },
    #[serde(untagged)]
    enum Kept {
        Charge {
            cents: u64,
        },
        Refund {
            cents: u64,
            #[serde(skip_serializing_if = "Option::is_none")]
            why: Option<String>,
        },
    }
);
case! {
    a_variant_becomes_another_enums,
    Kept::Lamp(Lamp::Off),
    enum Pump { Off }
    enum Lamp { Off }
    #[serde(untagged)]
    enum Kept { Pump(Pump), Lamp(Lamp) }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Entry {
    Credit(u64),
    Debit(u64),
}

macro_rules! compared {
    ($name:ident, $by:ident) => {
        #[test]
        fn $name() {
            const ENTRIES: Map<u8, Entry> = Map::new("entries");

            #[derive($by, Default, Serialize, Deserialize)]
            struct Book {
                entries: Vec<Entry>,
                tags: HashSet<u64>,
                #[serde(skip)]
                seen: u64,
            }

            #[role(kind = "book", crate = selvedge_role)]
            impl Book {
                pub fn enter(&mut self, cx: &mut Context, way: u8, is_lost: bool) {
                    let entry = if is_lost { Entry::Debit(5) } else { Entry::Credit(5) };
                    self.tags.extend(0..20);
                    match way {
                        0 => self.entries.push(entry),
                        1 => self.seen = is_lost.into(),
                        2 => ENTRIES.insert(cx, &0, &entry),
                        _ => cx.send(Book::at("b").hear(entry)),
                    }
                }

                fn hear(&self, _entry: Entry) {}
            }

            let mut world = World::new(Registry::default().with_role::<Book>());
            for way in 0..4 {
                assert_eq!(world.call(Book::at("a").enter(way, false)), Ok(()));
                let error = world.call(Book::at("a").enter(way, true)).unwrap_err();
                assert!(error.to_string().contains("read back as another"), "{error}");
            }
        }
    };
}

compared!(a_value_with_partial_eq_is_compared_by_it, PartialEq);
compared!(a_value_with_debug_is_compared_by_it, Debug);

macro_rules! nested {
    ($(#[$attribute:meta])* $name:ident $(, $by:ident)?) => {
        #[test]
        $(#[$attribute])*
        fn $name() {
            #[derive($($by,)? Default, Serialize, Deserialize)]
            struct Page {
                entries: Vec<Entry>,
                #[serde(skip)]
                #[allow(dead_code)]
                seen: u64,
            }

            const PAGES: Map<u8, Page> = Map::new("pages");

            #[derive(Default, Serialize, Deserialize)]
            struct Book {
                first: Page,
                last: (Page,),
            }

            fn page(flaw: u8) -> Page {
                let entry = if flaw == 1 { Entry::Debit(5) } else { Entry::Credit(5) };
                Page { entries: vec![entry], seen: (flaw == 2).into() }
            }

            #[role(kind = "book", crate = selvedge_role)]
            impl Book {
                pub fn write(&mut self, cx: &mut Context, way: u8, flaw: u8) {
                    match way {
                        0 => self.first = page(flaw),
                        1 => PAGES.insert(cx, &0, &page(flaw)),
                        _ => cx.send(Book::at("b").hear(page(flaw))),
                    }
                }

                pub async fn end(cx: Flow<'_, Self>, flaw: u8) -> Result {
                    cx.step("end", |me, _| {
                        me.last.0 = page(flaw);
                        Ok(())
                    })
                }

                fn hear(&self, _page: Page) {}
            }

            let (mut world, book) = (World::new(Registry::default().with_role::<Book>()), Book::at(0));
            for flaw in 0..3 {
                for call in (0..3).map(|way| book.write(way, flaw)).chain([book.end(flaw)]) {
                    assert_eq!(world.call(call).is_ok(), flaw == 0, "a flawed page is refused");
                }
            }
        }
    };
}

nested!(fields_map_values_and_arguments_are_compared_by_partial_eq, PartialEq);
nested!(fields_map_values_and_arguments_are_compared_by_debug, Debug);
nested! {
    #[should_panic(expected = "a flawed page is refused")]
    known_issue_a_type_with_neither_hides_a_skipped_field_or_a_variant
}

/// Much here looks like a field of the role, and is none.
#[test]
fn only_real_fields_are_compared() {
    /// A glob import of an enum's variants may bring such a name.
    #[allow(dead_code)]
    struct None;

    macro_rules! call {
        ($role:ident.$method:ident) => {
            $role.$method::<u8>()
        };
    }

    #[derive(Default, Serialize, Deserialize)]
    struct Odd(Vec<std::ops::Range<u8>>, (u8, u8));

    impl Odd {
        fn size<T>(&self) -> usize {
            size_of::<T>()
        }
    }

    #[role(kind = "odd", crate = selvedge_role)]
    impl Odd {
        pub fn span(&mut self) -> usize {
            self.0.push(self.1.0..self.1.1);
            self.size::<u8>() + call!(self.size)
        }

        pub fn absent(&mut self) {
            #[cfg(any())]
            drop(self.absent);
        }

        pub async fn sum(cx: Flow<'_, Self>) -> Result<u8> {
            cx.step("sum", move |me, _| Ok(me.0.iter().map(|me| me.end).sum()))
        }
    }

    let mut world = World::new(Registry::default().with_role::<Odd>());
    assert_eq!((world.call(Odd::at(0).span()), world.call(Odd::at(0).sum())), (Ok(2), Ok(0)));
}

#[test]
fn a_type_whose_values_never_compare_equal_is_stored() {
    /// It keeps NaN as the manual advises.
    #[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
    #[serde(from = "u64", into = "u64")]
    struct Reading(f64);

    impl From<u64> for Reading {
        fn from(bits: u64) -> Reading {
            Reading(f64::from_bits(bits))
        }
    }

    impl From<Reading> for u64 {
        fn from(reading: Reading) -> u64 {
            reading.0.to_bits()
        }
    }

    /// It prints its address, as a `BitVec` does.
    #[derive(Default, Serialize, Deserialize)]
    struct Flags(Box<u64>);

    impl std::fmt::Debug for Flags {
        fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "{:p}", self.0)
        }
    }

    const READINGS: Map<u8, Reading> = Map::new("readings");

    #[derive(Default, Serialize, Deserialize)]
    struct Gauge {
        last: Option<Reading>,
        flags: Flags,
    }

    #[role(kind = "gauge", crate = selvedge_role)]
    impl Gauge {
        pub fn note(&mut self, cx: &mut Context, reading: Reading) {
            (self.last, *self.flags.0) = (Some(reading), 1);
            READINGS.insert(cx, &0, &reading);
        }
    }

    let mut world = World::new(Registry::default().with_role::<Gauge>());
    for reading in [1.5, f64::NAN] {
        assert_eq!(world.call(Gauge::at(0).note(Reading(reading))), Ok(()));
    }
}

#[test]
fn a_steps_result_hides_no_nested_variant() {
    #[derive(Default, Serialize, Deserialize)]
    struct Book;

    #[role(kind = "book", crate = selvedge_role)]
    impl Book {
        pub async fn debit(cx: Flow<'_, Self>) -> Result<String> {
            Ok(format!("{:?}", cx.step("debit", |_, _| Ok(vec![Entry::Debit(5)]))?))
        }
    }

    let mut world = World::new(Registry::default().with_role::<Book>());
    if let Ok(entries) = world.call(Book::at(0).debit()) {
        assert_eq!(entries, "[Debit(5)]");
    }
}

#[test]
fn a_steps_result_is_compared_however_its_type_is_found() {
    #[derive(Debug, Default, Serialize, Deserialize)]
    struct Page {
        #[serde(skip)]
        seen: bool,
    }

    #[derive(Debug, Serialize, Deserialize)]
    struct Shelf {
        pages: Vec<Page>,
        number: u8,
    }

    #[derive(Default, Serialize, Deserialize)]
    struct Book;

    impl Book {
        fn step(&self, by: u8, more: u8) -> u8 {
            by + more
        }
    }

    #[role(kind = "book", crate = selvedge_role)]
    impl Book {
        pub async fn read(cx: Flow<'_, Self>, way: u8, seen: bool) -> Result<bool> {
            let pages = move || [Page { seen }].into_iter();
            let pages: Vec<Page> = match way {
                0 => cx.step("plain", |_, _| Ok(vec![Page { seen }]))?,
                1 => cx
                    .step::<Vec<(Page,)>>("named", |_, _| Ok(vec![(Page { seen },)]))
                    .map(|_| vec![])?,
                2 => {
                    let later = cx.step("later", |_, _| Ok(pages().collect()));
                    later?
                }
                3 => {
                    let shelf = || Shelf { pages: pages().collect(), number: 0 };
                    Shelf { number: 1, ..cx.step("rest", |_, _| Ok(shelf()))? }.pages
                }
                4 => cx.step("context", |_, cx| Ok(pages().take(cx.name().len()).collect()))?,
                5 => {
                    try_join!(async { cx.step("join", |_, _| Ok(pages().collect())) }, async {
                        Ok(())
                    })?
                    .0
                }
                6 => std::pin::pin!(async { cx.step("pin", |_, _| Ok(pages().collect())) }).await?,
                7 => join!(async { cx.step("join", |_, _| Ok(pages().collect())) }).0?,
                _ => async move { cx.step("inner", |_, _| Ok(pages().collect())) }.await?,
            };
            Ok(pages.iter().any(|it| it.seen))
        }

        /// Its result has neither trait, which shows only after the step.
        pub async fn open(cx: Flow<'_, Self>) -> Result {
            loop {
                let book = cx.step("open", |_, _| Ok(Default::default()))?;
                if !matches!(book, Some(Book)) {
                    return Ok(());
                }
            }
        }

        pub async fn add(cx: Flow<'_, Self>) -> Result<u8> {
            let cx = cx.step("open", |_, _| Ok(Book))?;
            Ok(cx.step(1, 2))
        }
    }

    let (mut world, book) = (World::new(Registry::default().with_role::<Book>()), Book::at(0));
    assert_eq!((world.call(book.open()), world.call(book.add())), (Ok(()), Ok(3)));
    for way in 0..9 {
        assert_eq!(world.call(book.read(way, false)), Ok(false));
        let error = world.call(book.read(way, true)).unwrap_err();
        assert!(error.to_string().contains("read back as another"), "{error}");
    }
}

#[test]
fn a_step_is_compared_whatever_a_macro_does_with_it() {
    macro_rules! times {
        (0, $step:expr) => {
            Ok::<_, selvedge_role::Error>(vec![Entry::Credit(5)])
        };
        (2, $step:expr) => {
            $step.and($step)
        };
        ($name:ident = $value:expr, $step:expr) => {{
            let $name = $value;
            $step
        }};
    }

    #[derive(Default, Serialize, Deserialize)]
    struct Book;

    impl Book {
        fn step(&self, by: u8, more: u8) -> u8 {
            by + more
        }
    }

    #[role(kind = "book", crate = selvedge_role)]
    impl Book {
        pub async fn enter(cx: Flow<'_, Self>, is_lost: bool) -> Result<u8> {
            #[cfg(any())]
            cx.step("absent", |_, _| Ok(()))?;
            times!(0, cx.step("dropped", |_, _| Ok(())))?;
            let entry = || if is_lost { Entry::Debit(5) } else { Entry::Credit(5) };
            times!(2, cx.step("copied", |_, _| Ok(vec![entry()])))?;
            Ok(times!(cx = Book, cx.step(1, 2)))
        }
    }

    let mut world = World::new(Registry::default().with_role::<Book>());
    assert_eq!(world.call(Book::at(0).enter(false)), Ok(3));
    let error = world.call(Book::at(0).enter(true)).unwrap_err();
    assert!(error.to_string().contains("read back as another"), "{error}");
}

#[test]
#[should_panic(expected = "Credit")]
fn known_issue_a_step_outside_the_roles_block_hides_a_nested_variant() {
    #[derive(Default, Serialize, Deserialize)]
    struct Book;

    fn entries(cx: Flow<'_, Book>) -> Result<Vec<Entry>> {
        cx.step("debit", |_, _| Ok(vec![Entry::Debit(5)]))
    }

    #[role(kind = "book", crate = selvedge_role)]
    impl Book {
        pub async fn debit(cx: Flow<'_, Self>) -> Result<String> {
            Ok(format!("{:?}", entries(cx)?))
        }
    }

    let mut world = World::new(Registry::default().with_role::<Book>());
    if let Ok(entries) = world.call(Book::at(0).debit()) {
        assert_eq!(entries, "[Debit(5)]");
    }
}
