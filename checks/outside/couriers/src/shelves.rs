//! Two releases of a shelf, which keeps books in its value, in a list and in a map. In the later
//! one, a book and its binding each gain a note.

use selvedge::Program;

/// Adds the later release's shelf if `COURIERS_LATER` is set, and otherwise the earlier one's.
pub fn add_to(program: Program) -> Program {
    match std::env::var_os("COURIERS_LATER") {
        None => program.role::<earlier::Shelf>(),
        Some(_) => program.role::<later::Shelf>(),
    }
}

/// Both releases have the same methods, and differ only in these fields.
macro_rules! release {
    ($($note:ident)?) => {
        use selvedge::{Context, Duration, Flow, Map, Result, reject, role, stored};

        const STACKS: Map<u64, Book> = Map::new("stacks");

        #[stored]
        #[derive(Clone, Debug, Default, PartialEq)]
        pub struct Binding {
            colour: String,
            repairs: u64,
            $(#[serde(default)] $note: String,)?
        }

        #[stored]
        #[derive(Clone, Debug, Default, PartialEq)]
        pub struct Book {
            title: String,
            loans: u64,
            binding: Binding,
            $(#[serde(default)] $note: String,)?
        }

        #[stored]
        #[derive(Clone, Copy, Debug, PartialEq)]
        #[serde(rename_all = "lowercase")]
        pub enum Place {
            Desk,
            Row(usize),
            Stacks(u64),
        }

        #[stored]
        #[derive(Clone, Debug, Default, PartialEq)]
        pub struct Shelf {
            desk: Option<Book>,
            row: Vec<Book>,
        }

        impl Shelf {
            fn get(&self, cx: &Context, at: Place) -> Result<Book> {
                let book = match at {
                    Place::Desk => self.desk.clone(),
                    Place::Row(index) => self.row.get(index).cloned(),
                    Place::Stacks(key) => STACKS.get(cx, &key)?,
                };
                book.ok_or(reject("no book is there"))
            }
        }

        #[role(kind = "shelf")]
        impl Shelf {
            pub fn put(&mut self, cx: &mut Context, at: Place, book: Book) {
                match at {
                    Place::Desk => self.desk = Some(book),
                    Place::Row(index) if index < self.row.len() => self.row[index] = book,
                    Place::Row(_) => self.row.push(book),
                    Place::Stacks(key) => STACKS.insert(cx, &key, &book),
                }
            }

            pub fn discard(&mut self, cx: &mut Context, at: Place) -> Result {
                self.get(cx, at)?;
                match at {
                    Place::Desk => self.desk = None,
                    Place::Row(index) => drop(self.row.remove(index)),
                    Place::Stacks(key) => drop(STACKS.remove(cx, &key)),
                }
                Ok(())
            }

            pub fn lend(&mut self, cx: &mut Context, at: Place) -> Result {
                let book = self.get(cx, at)?;
                self.put(cx, at, Book { loans: book.loans + 1, ..book });
                Ok(())
            }

            pub fn repair(&mut self, cx: &mut Context, at: Place) -> Result {
                let mut book = self.get(cx, at)?;
                book.binding.repairs += 1;
                self.put(cx, at, book);
                Ok(())
            }

            pub fn rebind(&mut self, cx: &mut Context, at: Place, binding: Binding) -> Result {
                let book = self.get(cx, at)?;
                self.put(cx, at, Book { binding, ..book });
                Ok(())
            }

            pub fn swap(&mut self, cx: &mut Context, at: Place, with: Place) -> Result {
                let (first, second) = (self.get(cx, at)?, self.get(cx, with)?);
                self.put(cx, at, second);
                self.put(cx, with, first);
                Ok(())
            }

            pub fn swap_bindings(&mut self, cx: &mut Context, at: Place, with: Place) -> Result {
                let (first, second) = (self.get(cx, at)?, self.get(cx, with)?);
                self.rebind(cx, at, second.binding)?;
                self.rebind(cx, with, first.binding)
            }

            pub fn shift(&mut self, cx: &mut Context, at: Place, to: Place) -> Result {
                let book = self.get(cx, at)?;
                self.discard(cx, at)?;
                self.put(cx, to, book);
                Ok(())
            }

            pub fn reverse(&mut self) {
                self.row.reverse();
            }

            /// Takes a book away for a while, and puts it back.
            pub async fn browse(cx: Flow<'_, Self>, at: Place) -> Result {
                let book = cx.step_with("take", at, |me, cx, at| {
                    let book = me.get(cx, at)?;
                    me.discard(cx, at).map(|()| book)
                })?;
                cx.sleep(Duration::from_millis(1)).await?;
                cx.step_with("return", (at, book), |me, cx, (at, book)| {
                    me.put(cx, at, book);
                    Ok(())
                })
            }

            pub fn books(&self, cx: &Context) -> Result<(Shelf, Vec<(u64, Book)>)> {
                Ok((self.clone(), STACKS.iter(cx).collect::<Result<_>>()?))
            }
        }
    };
}

mod earlier {
    release!();
}

mod later {
    release!(note);
}
