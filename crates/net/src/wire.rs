//! The bytes on a connection: a fixed header, a postcard body, then the body's payloads as they are.
//!
//! No length that is read from a peer is trusted beyond the reader's stated limit.

use std::cell::RefCell;
use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Buffer, NetError};

/// The most that one request, reply or frame may hold, payloads included.
pub const MAX_FRAME_BYTES: usize = 256 << 20;
const HEADER_BYTES: usize = 25;
/// A writer looks at all the parts that it is given, however few it takes.
const PARTS_AT_ONCE: usize = 256;

/// Bytes inside a message that are neither copied into it nor out of it.
///
/// Anywhere else than in a message, it serialises as plain bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Payload(pub Bytes);

thread_local! {
    // Serde gives a field no way to reach its serialiser's state, hence these side channels.
    static OUTGOING: RefCell<Option<Vec<Bytes>>> = const { RefCell::new(None) };
    static INCOMING: RefCell<Option<Vec<Bytes>>> = const { RefCell::new(None) };
}

impl<T: Into<Bytes>> From<T> for Payload {
    fn from(bytes: T) -> Self {
        Self(bytes.into())
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let aside = OUTGOING.with_borrow_mut(|list| list.as_mut().map(|l| l.push(self.0.clone())));
        match aside {
            Some(()) => self.0.len().serialize(serializer),
            None => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if INCOMING.with_borrow(Option::is_none) {
            return Bytes::deserialize(deserializer).map(Self);
        }
        let length = usize::deserialize(deserializer)?;
        let bytes = INCOMING.with_borrow_mut(|stack| {
            let stack = stack.as_mut()?;
            let next = stack.last_mut().filter(|next| next.len() >= length)?;
            let bytes = next.split_to(length);
            if next.is_empty() {
                stack.pop();
            }
            Some(bytes)
        });
        let bytes = bytes.or((length == 0).then(Bytes::new));
        bytes.map(Self).ok_or_else(|| D::Error::custom("a payload is cut short"))
    }
}

/// One encoded value.
#[derive(Debug, Default)]
pub(crate) struct Message {
    body: Bytes,
    payloads: Vec<Bytes>,
}

impl Message {
    pub fn encode(value: &impl Serialize) -> Result<Self, NetError> {
        OUTGOING.set(Some(Vec::new()));
        let body = postcard::to_stdvec(value);
        let payloads = OUTGOING.take().unwrap_or_default();
        let body = body.map_err(|error| NetError::Malformed(error.to_string()))?.into();
        let message = Self { body, payloads };
        match message.size_bytes() {
            size if size > MAX_FRAME_BYTES => Err(NetError::TooLarge(size)),
            _ => Ok(message),
        }
    }

    pub fn decode<T: DeserializeOwned>(mut self) -> Result<T, NetError> {
        self.payloads.reverse();
        INCOMING.set(Some(self.payloads));
        let value = postcard::from_bytes(&self.body);
        INCOMING.set(None);
        value.map_err(|error| NetError::Malformed(error.to_string()))
    }

    pub fn size_bytes(&self) -> usize {
        self.body.len() + self.payloads.iter().map(Bytes::len).sum::<usize>()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Greeting,
    Request,
    Reply,
    Failure,
    Frame,
    /// A request whose handler ends with a [`Kind::Cancel`], or with its connection.
    CancellableRequest,
    Cancel,
}

#[derive(Debug)]
pub(crate) struct Packet {
    pub kind: Kind,
    pub method: u64,
    pub call: u64,
    pub message: Message,
}

/// FNV-1a of a message's name, which stands for it on the wire.
pub(crate) fn method_of(name: &str) -> u64 {
    name.bytes().fold(0xcbf2_9ce4_8422_2325, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)
    })
}

impl Packet {
    pub fn size_bytes(&self) -> usize {
        HEADER_BYTES + self.message.size_bytes()
    }

    pub async fn write(&self, to: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut header = [0; HEADER_BYTES];
        let mut rest = &mut header[..];
        rest.put_u32_le(self.message.size_bytes() as u32);
        rest.put_u32_le(self.message.body.len() as u32);
        rest.put_u8(self.kind as u8);
        rest.put_u64_le(self.method);
        rest.put_u64_le(self.call);
        // Together, since each write to a socket sends a packet of its own.
        let payloads = self.message.payloads.iter().map(|payload| &payload[..]);
        let parts = [&header[..], &self.message.body].into_iter().chain(payloads);
        let mut parts = Vec::from_iter(parts.filter(|part| !part.is_empty()).map(IoSlice::new));
        let mut rest = &mut parts[..];
        while !rest.is_empty() {
            match to.write_vectored(&rest[..rest.len().min(PARTS_AT_ONCE)]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        Ok(())
    }

    pub async fn read(from: &mut (impl AsyncRead + Unpin), limit_bytes: usize) -> io::Result<Self> {
        const KINDS: [Kind; 7] = [
            Kind::Greeting,
            Kind::Request,
            Kind::Reply,
            Kind::Failure,
            Kind::Frame,
            Kind::CancellableRequest,
            Kind::Cancel,
        ];
        let mut header = [0; HEADER_BYTES];
        from.read_exact(&mut header).await?;
        let mut rest = &header[..];
        let (size, body_size) = (rest.get_u32_le() as usize, rest.get_u32_le() as usize);
        let kind = KINDS.get(usize::from(rest.get_u8()));
        let Some(&kind) = kind.filter(|_| body_size <= size && size <= limit_bytes) else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame's header is invalid"));
        };
        let mut bytes = Buffer::new(size);
        while bytes.len() < size {
            let missing = size - bytes.len();
            if from.read_buf(&mut (&mut *bytes).limit(missing)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let mut tail = bytes.freeze();
        let message = Message { body: tail.split_to(body_size), payloads: vec![tail] };
        Ok(Self { kind, method: rest.get_u64_le(), call: rest.get_u64_le(), message })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::Dice;

    type Sample = (String, Vec<Payload>, u64);

    #[tokio::test]
    async fn damaged_packets_give_an_error_or_a_value_within_the_limit() {
        let sample: Sample = ("a".into(), vec![vec![1; 40].into(), "".into(), "xy".into()], 7);
        let message = Message::encode(&sample).unwrap();
        let mut good = Vec::new();
        Packet { kind: Kind::Frame, method: 1, call: 2, message }.write(&mut good).await.unwrap();
        let packet = Packet::read(&mut &good[..], 1024).await.unwrap();
        assert_eq!(packet.message.decode::<Sample>().unwrap(), sample);

        let (dice, mut refused) = (Dice::new(1), 0);
        for _ in 0..20_000 {
            let mut bytes = good.clone();
            for _ in 0..=dice.below(4) {
                bytes[dice.below(good.len() as u64) as usize] = dice.below(256) as u8;
            }
            match Packet::read(&mut &bytes[..], 1024).await {
                Ok(packet) => {
                    assert!(packet.message.size_bytes() <= 1024);
                    refused += u32::from(packet.message.decode::<Sample>().is_err());
                }
                Err(_) => refused += 1,
            }
        }
        assert!(refused > 1000);
    }
}
