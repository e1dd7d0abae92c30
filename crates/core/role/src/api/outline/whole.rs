//! Outlines a leaf or a foreign value, which only serde can go through.
//!
//! Its fields get no sums of their own, since one that is not written can't be told from one that
//! this build lacks. A null adds nothing, so such a type may still gain an `Option`.

use super::{Mark, Outline};
use crate::api::sorted::is_unordered;
use core::fmt::Error;
use serde::ser::{self, Serialize, Serializer};

type Result<T = ()> = core::result::Result<T, Error>;

impl Outline {
    /// Adds a value as it is serialized.
    pub fn whole(&mut self, value: &(impl Serialize + ?Sized)) {
        // One that fails can't be written either, so its operation is refused.
        _ = value.serialize(self);
    }

    fn leaf(&mut self, mark: Mark, bytes: &[u8]) -> Result {
        self.mark(mark, bytes);
        Ok(())
    }

    fn parts(&mut self, name: &str) -> Result<Parts<'_>> {
        self.mark(Mark::Name, name.as_bytes());
        let outer = self.place;
        self.place = Mark::Name.hash(outer, name.as_bytes());
        Ok(Parts { to: self, outer, length: 0, key: [0; 8] })
    }
}

macro_rules! leaves {
    ($($mark:ident as $wide:ty: $($method:ident($ty:ty))*;)*) => {$($(
        fn $method(self, value: $ty) -> Result {
            self.leaf(Mark::$mark, &(value as $wide).to_le_bytes())
        }
    )*)*};
}

macro_rules! compounds {
    ($($method:ident($($argument:tt: $ty:ty),*) -> $kind:ident = $name:expr;)*) => {$(
        type $kind = Parts<'a>;

        fn $method(self, $($argument: $ty),*) -> Result<Parts<'a>> {
            self.parts($name)
        }
    )*};
}

type Name = &'static str;

impl<'a> Serializer for &'a mut Outline {
    type Ok = ();
    type Error = Error;

    leaves! {
        Integer as i128: serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
            serialize_i128(i128) serialize_u8(u8) serialize_u16(u16) serialize_u32(u32)
            serialize_u64(u64) serialize_u128(u128);
        Flag as u8: serialize_bool(bool);
        Letter as u32: serialize_char(char);
        Float as f64: serialize_f32(f32) serialize_f64(f64);
    }

    compounds! {
        serialize_seq(_: Option<usize>) -> SerializeSeq = "[";
        serialize_tuple(_: usize) -> SerializeTuple = "[";
        serialize_tuple_struct(_: Name, _: usize) -> SerializeTupleStruct = "[";
        serialize_tuple_variant(_: Name, _: u32, name: Name, _: usize) -> SerializeTupleVariant = name;
        serialize_map(_: Option<usize>) -> SerializeMap = "{";
        serialize_struct(_: Name, _: usize) -> SerializeStruct = "{";
        serialize_struct_variant(_: Name, _: u32, name: Name, _: usize) -> SerializeStructVariant = name;
    }

    fn serialize_str(self, text: &str) -> Result {
        self.leaf(Mark::Text, text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result {
        self.leaf(Mark::Bytes, bytes)
    }

    fn serialize_none(self) -> Result {
        Ok(())
    }

    fn serialize_unit(self) -> Result {
        Ok(())
    }

    fn serialize_unit_struct(self, _: Name) -> Result {
        Ok(())
    }

    fn serialize_unit_variant(self, _: Name, _: u32, name: Name) -> Result {
        self.leaf(Mark::Name, name.as_bytes())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        name: Name,
        value: &T,
    ) -> Result {
        self.record(name, |to| to.whole(value));
        Ok(())
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result {
        let (mut parts, is_set) = (self.parts("[")?, is_unordered::<I>());
        for element in elements {
            match is_set {
                true => _ = parts.to.key(&element),
                false => parts.element(&element)?,
            }
        }
        parts.close()
    }
}

/// A list, a map or a struct that is being added.
pub struct Parts<'a> {
    to: &'a mut Outline,
    outer: u64,
    length: u64,
    key: [u8; 8],
}

impl Parts<'_> {
    fn element(&mut self, value: &(impl Serialize + ?Sized)) -> Result {
        self.to.at(Mark::Index, &self.length.to_le_bytes(), |to| to.whole(value));
        self.length += 1;
        Ok(())
    }

    fn close(self) -> Result {
        self.to.mark(Mark::Length, &self.length.to_le_bytes());
        self.to.place = self.outer;
        Ok(())
    }
}

macro_rules! parts {
    ($($kind:ident { $($methods:tt)* })*) => {$(
        impl ser::$kind for Parts<'_> {
            type Ok = ();
            type Error = Error;

            $($methods)*

            fn end(self) -> Result {
                self.close()
            }
        }
    )*};
}

macro_rules! element {
    ($method:ident) => {
        fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
            self.element(value)
        }
    };
}

macro_rules! field {
    () => {
        fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result {
            self.to.at(Mark::Name, name.as_bytes(), |to| to.whole(value));
            Ok(())
        }
    };
}

parts! {
    SerializeSeq { element!(serialize_element); }
    SerializeTuple { element!(serialize_element); }
    SerializeTupleStruct { element!(serialize_field); }
    SerializeTupleVariant { element!(serialize_field); }
    SerializeStruct { field!(); }
    SerializeStructVariant { field!(); }
    SerializeMap {
        fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
            self.key = self.to.key(key);
            Ok(())
        }

        fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
            self.to.at(Mark::Key, &self.key, |to| to.whole(value));
            Ok(())
        }
    }
}
