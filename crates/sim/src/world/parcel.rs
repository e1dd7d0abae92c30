//! A frame on its way.

use arrayvec::ArrayVec;
use selvedge_types::{Bytes, net::Frame};

/// Enough for most requests and answers, with a stand-in for a chunk.
const SMALL: usize = 88;

/// A small frame travels by value. Its buffers are then made and freed on one thread, while they
/// are in its cache, and the receiver finds the bytes in the event itself.
#[derive(Clone)]
pub enum Parcel {
    Small { head: u8, bytes: ArrayVec<u8, SMALL> },
    Large(Frame),
}

impl From<Frame> for Parcel {
    fn from(frame: Frame) -> Parcel {
        let mut bytes = ArrayVec::new();
        let fits = frame.size() <= SMALL
            && [&frame.head, &frame.body]
                .iter()
                .all(|part| bytes.try_extend_from_slice(part).is_ok());
        if fits {
            Parcel::Small { head: frame.head.len() as u8, bytes }
        } else {
            Parcel::Large(frame)
        }
    }
}

impl From<Parcel> for Frame {
    fn from(parcel: Parcel) -> Frame {
        match parcel {
            Parcel::Small { head, bytes } => {
                let (head, body) = bytes.split_at(head.into());
                Frame { head: Bytes::copy_from_slice(head), body: Bytes::copy_from_slice(body) }
            }
            Parcel::Large(frame) => frame,
        }
    }
}
