//! The types of `core` and `alloc`, and Selvedge's own.

use super::rest::Visit;
use super::{Closed, Json, Outline, Stored};
use crate::api::atoms::RAW_MARK;
use crate::{Error, Value};
use alloc::collections::{BTreeMap, BTreeSet, BinaryHeap, LinkedList, VecDeque};
use alloc::{borrow::Cow, boxed::Box, ffi::CString, rc::Rc, string::String, sync::Arc, vec::Vec};
use core::cell::{Cell, RefCell};
use core::marker::PhantomData;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use core::num::{NonZero, Saturating, Wrapping};
use core::ops::{Bound, Range, RangeFrom, RangeInclusive, RangeTo};
use core::{cmp::Reverse, mem};
use selvedge_types::token::{Author, Caller, Grant, TokenId};
use selvedge_types::{Bytes, Duration, Fence, Generation, Hash, PinId, RoleId, SmolStr, file};
use serde::{Serialize, de::DeserializeOwned};

/// Types without parts that could be a user's. The flag says that every value reads back, and none is null.
macro_rules! leaves {
    ($is_plain:literal: $($ty:ty),*) => {$(
        impl Stored for $ty {
            const MAY_BE_NULL: bool = !$is_plain;
            const MAY_HAVE_FIELDS: bool = false;

            fn is_plain(&self, _: u8) -> bool {
                $is_plain
            }

            fn is_same(&self, other: &Self) -> bool {
                self == other
            }
        }
        impl Closed for $ty {}
    )*};
}
#[cfg(feature = "std")]
pub(super) use leaves;

macro_rules! integers {
    ($($int:ty)*) => {$(leaves!(true: $int, NonZero<$int>); leaves!(true: Saturating<$int>);)*};
}

integers!(u8 u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize);
leaves!(true: bool, char, String, Box<str>, Rc<str>, Arc<str>, Cow<'static, str>, SmolStr);
leaves!(true: Bytes, Hash, PinId, Generation, Duration);
leaves!(false: serde_json::Number, serde_json::Map<String, Value>);
leaves!(false: file::Part, file::ChunkList, Error, RoleId, Fence, CString);
leaves!(false: Author, Caller, Grant, TokenId);
leaves!(false: IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6);

macro_rules! floats {
    ($($float:ty)*) => {$(
        impl Stored for $float {
            // One that would be is not plain.
            const MAY_BE_NULL: bool = false;

            fn is_plain(&self, _: u8) -> bool {
                self.is_finite()
            }

            fn is_same(&self, other: &Self) -> bool {
                self.to_bits() == other.to_bits()
            }
        }
        impl Closed for $float {}
    )*};
}
floats!(f32 f64);

impl Stored for Value {
    const MAY_HAVE_FIELDS: bool = false;

    fn is_plain(&self, depth: u8) -> bool {
        match self {
            // A larger float may have been an integer.
            Value::Number(it) => !it.is_f64() || it.as_f64().is_some_and(|it| it.abs() < 9e18),
            Value::Array(elements) => are_plain(elements, depth),
            Value::Object(fields) => {
                depth > 0
                    && fields.iter().all(|(name, it)| name != RAW_MARK && it.is_plain(depth - 1))
            }
            Value::Null | Value::Bool(_) | Value::String(_) => true,
        }
    }

    fn is_same(&self, other: &Self) -> bool {
        self == other
    }
}
impl Closed for Value {}

impl Stored for () {
    fn is_plain(&self, _: u8) -> bool {
        true
    }

    fn is_same(&self, (): &()) -> bool {
        true
    }
}
impl Closed for () {}

impl Stored for Json {
    const MAY_HAVE_FIELDS: bool = false;

    fn is_plain(&self, _: u8) -> bool {
        true
    }

    fn is_same(&self, other: &Json) -> bool {
        self.get() == other.get()
    }
}
impl Closed for Json {}

impl<T: ?Sized> Stored for PhantomData<T> {
    fn is_same(&self, _: &Self) -> bool {
        true
    }
}
impl<T: ?Sized> Closed for PhantomData<T> {}

fn are_same<'a, T: Stored + 'a>(
    ours: impl IntoIterator<Item = &'a T>,
    theirs: impl IntoIterator<Item = &'a T>,
) -> bool {
    let mut theirs = theirs.into_iter();
    ours.into_iter().all(|ours| theirs.next().is_some_and(|theirs| ours.is_same(theirs)))
        && theirs.next().is_none()
}

fn are_plain<'a, T: Stored + 'a>(parts: impl IntoIterator<Item = &'a T>, depth: u8) -> bool {
    depth > 0 && parts.into_iter().all(|part| part.is_plain(depth - 1))
}

pub(super) fn visit_each<'a, T: Stored + 'a>(
    parts: impl IntoIterator<Item = &'a T>,
    visit: &mut Visit,
) {
    parts.into_iter().for_each(|part| part.each_rest(visit));
}

pub(super) fn drop_each<'a, T: Stored + 'a>(parts: impl IntoIterator<Item = &'a mut T>) -> bool {
    parts.into_iter().fold(false, |any, part| part.drop_rest() | any)
}

/// Types that hold some `T` in an order. Each says whether it may be null, how it is outlined, how
/// to go through them, and how to change them.
macro_rules! holders {
    ($($ty:ty : $may_be_null:expr, $shape:ident, |$it:ident| $parts:expr, $parts_mut:expr;)*) => {$(
        impl<T: Stored> Stored for $ty {
            const MAY_BE_NULL: bool = $may_be_null;

            fn is_plain(&self, depth: u8) -> bool {
                let $it = self;
                are_plain::<T>($parts, depth)
            }

            fn outline(&self, to: &mut Outline) {
                let $it = self;
                to.$shape::<T>($parts);
            }

            fn is_same(&self, other: &Self) -> bool {
                are_same::<T>({ let $it = self; $parts }, { let $it = other; $parts })
            }

            fn each_rest(&self, visit: &mut Visit) {
                let $it = self;
                visit_each::<T>($parts, visit);
            }

            fn drop_rest(&mut self) -> bool {
                let $it = self;
                drop_each::<T>($parts_mut)
            }
        }
        impl<T: Closed> Closed for $ty {}
    )*};
}

// A pointer that has just been read is shared with no other.
holders! {
    Vec<T>: false, list, |it| it, it;
    VecDeque<T>: false, list, |it| it, it;
    LinkedList<T>: false, list, |it| it, it;
    Box<T>: T::MAY_BE_NULL, only, |it| [&**it], [&mut **it];
    Rc<T>: T::MAY_BE_NULL, only, |it| [&**it], Rc::get_mut(it);
    Arc<T>: T::MAY_BE_NULL, only, |it| [&**it], Arc::get_mut(it);
    Box<[T]>: false, list, |it| it.iter(), it.iter_mut();
    Rc<[T]>: false, list, |it| it.iter(), Rc::get_mut(it).into_iter().flatten();
    Arc<[T]>: false, list, |it| it.iter(), Arc::get_mut(it).into_iter().flatten();
    Wrapping<T>: T::MAY_BE_NULL, only, |it| [&it.0], [&mut it.0];
    Reverse<T>: T::MAY_BE_NULL, only, |it| [&it.0], [&mut it.0];
    Range<T>: false, list, |it| [&it.start, &it.end], [&mut it.start, &mut it.end];
    RangeFrom<T>: false, list, |it| [&it.start], [&mut it.start];
    RangeTo<T>: false, list, |it| [&it.end], [&mut it.end];
}

impl<T: Stored> Stored for Option<T> {
    fn is_plain(&self, depth: u8) -> bool {
        self.is_none() || !T::MAY_BE_NULL && are_plain(self, depth)
    }

    fn outline(&self, to: &mut Outline) {
        to.only(self);
    }

    fn is_same(&self, other: &Self) -> bool {
        are_same(self, other)
    }

    fn each_rest(&self, visit: &mut Visit) {
        visit_each(self, visit);
    }

    fn drop_rest(&mut self) -> bool {
        drop_each(self)
    }
}
impl<T: Closed> Closed for Option<T> {}

impl<T: Stored, const N: usize> Stored for [T; N]
where
    [T; N]: Serialize + DeserializeOwned,
{
    fn outline(&self, to: &mut Outline) {
        to.list(self);
    }

    fn is_same(&self, other: &Self) -> bool {
        are_same(self, other)
    }

    fn each_rest(&self, visit: &mut Visit) {
        visit_each(self, visit);
    }

    fn drop_rest(&mut self) -> bool {
        drop_each(self)
    }
}
impl<T: Closed, const N: usize> Closed for [T; N] where [T; N]: Stored {}

/// A heap that is read in its own order has that order again.
impl<T: Stored + Ord> Stored for BinaryHeap<T> {
    fn outline(&self, to: &mut Outline) {
        to.list(self);
    }

    fn is_same(&self, other: &Self) -> bool {
        are_same(self, other)
    }

    fn each_rest(&self, visit: &mut Visit) {
        visit_each(self, visit);
    }

    fn drop_rest(&mut self) -> bool {
        let mut all = mem::take(self).into_vec();
        let had_any = drop_each(&mut all);
        *self = all.into();
        had_any
    }
}
impl<T: Closed + Ord> Closed for BinaryHeap<T> {}

impl<T: Closed + Ord> Stored for BTreeSet<T> {
    fn is_plain(&self, depth: u8) -> bool {
        are_plain(self, depth)
    }

    fn is_same(&self, other: &Self) -> bool {
        are_same(self, other)
    }
}
impl<T: Closed + Ord> Closed for BTreeSet<T> {}

impl<K: Closed + Ord, V: Stored> Stored for BTreeMap<K, V> {
    fn is_plain(&self, depth: u8) -> bool {
        are_plain(self.keys(), depth) && are_plain(self.values(), depth)
    }

    fn outline(&self, to: &mut Outline) {
        to.map(self);
    }

    fn is_same(&self, other: &Self) -> bool {
        are_same(self.keys(), other.keys()) && are_same(self.values(), other.values())
    }

    fn each_rest(&self, visit: &mut Visit) {
        visit_each(self.values(), visit);
    }

    fn drop_rest(&mut self) -> bool {
        drop_each(self.values_mut())
    }
}
impl<K: Closed + Ord, V: Closed> Closed for BTreeMap<K, V> {}

impl<T: Stored, E: Stored> Stored for Result<T, E> {
    fn outline(&self, to: &mut Outline) {
        match self {
            Ok(value) => to.record("Ok", |to| value.outline(to)),
            Err(error) => to.record("Err", |to| error.outline(to)),
        }
    }

    fn is_same(&self, other: &Self) -> bool {
        are_same(self, other) && are_same(self.as_ref().err(), other.as_ref().err())
    }

    fn each_rest(&self, visit: &mut Visit) {
        visit_each(self, visit);
        visit_each(self.as_ref().err(), visit);
    }

    fn drop_rest(&mut self) -> bool {
        self.as_mut().map_or_else(E::drop_rest, T::drop_rest)
    }
}
impl<T: Closed, E: Closed> Closed for Result<T, E> {}

impl<T: Closed + PartialEq> Stored for RangeInclusive<T> {
    fn is_same(&self, other: &Self) -> bool {
        // Only `==` shows that a range has been gone through.
        self == other && are_same([self.start(), self.end()], [other.start(), other.end()])
    }
}
impl<T: Closed + PartialEq> Closed for RangeInclusive<T> {}

impl<T: Closed> Stored for Bound<T> {
    fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Bound::Included(ours), Bound::Included(theirs))
            | (Bound::Excluded(ours), Bound::Excluded(theirs)) => ours.is_same(theirs),
            (ours, theirs) => matches!((ours, theirs), (Bound::Unbounded, Bound::Unbounded)),
        }
    }
}
impl<T: Closed> Closed for Bound<T> {}

impl<T: Closed + Copy> Stored for Cell<T> {
    fn is_same(&self, other: &Self) -> bool {
        self.get().is_same(&other.get())
    }
}
impl<T: Closed + Copy> Closed for Cell<T> {}

impl<T: Stored> Stored for RefCell<T> {
    fn outline(&self, to: &mut Outline) {
        self.borrow().outline(to);
    }

    fn is_same(&self, other: &Self) -> bool {
        self.borrow().is_same(&other.borrow())
    }

    fn each_rest(&self, visit: &mut Visit) {
        self.borrow().each_rest(visit);
    }

    fn drop_rest(&mut self) -> bool {
        self.get_mut().drop_rest()
    }
}
impl<T: Closed> Closed for RefCell<T> {}

/// Each tuple up to the one that is given.
macro_rules! tuples {
    ([$($ty:ident $at:tt)*]) => {};
    ([$($ty:ident $at:tt)*] $last:ident $end:tt $($more:tt)*) => {
        impl<$($ty: Stored,)* $last: Stored> Stored for ($($ty,)* $last,) {
            const MAY_BE_NULL: bool = false;

            fn is_plain(&self, depth: u8) -> bool {
                $(are_plain([&self.$at], depth) &&)* are_plain([&self.$end], depth)
            }

            fn outline(&self, to: &mut Outline) {
                $(to.part($at, |to| self.$at.outline(to));)*
                to.part($end, |to| self.$end.outline(to));
            }

            fn is_same(&self, other: &Self) -> bool {
                $(self.$at.is_same(&other.$at) &&)* self.$end.is_same(&other.$end)
            }

            fn each_rest(&self, visit: &mut Visit) {
                $(self.$at.each_rest(visit);)*
                self.$end.each_rest(visit);
            }

            fn drop_rest(&mut self) -> bool {
                $(self.$at.drop_rest() |)* self.$end.drop_rest()
            }
        }
        impl<$($ty: Closed,)* $last: Closed> Closed for ($($ty,)* $last,) {}
        tuples!([$($ty $at)* $last $end] $($more)*);
    };
}
tuples!([] A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7 I 8 J 9 K 10 L 11 M 12 N 13 O 14 P 15);
