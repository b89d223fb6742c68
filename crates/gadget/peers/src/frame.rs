//! A frame is the Borsh encoding of a list of messages.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::encode;

/// Upper bound on an encoded frame.
pub const MAX_FRAME_BYTES: usize = 4 << 20;
/// Upper bound on the messages of a frame.
pub const MAX_FRAME_MESSAGES: usize = 64;

pub fn encode_frame<M: BorshSerialize>(messages: &[M]) -> Vec<u8> {
    encode(messages)
}

/// Decodes a frame. On an error the host closes the connection.
pub fn decode_frame<M: BorshDeserialize>(mut bytes: &[u8]) -> io::Result<Vec<M>> {
    let messages = decode_list::<_, _, MAX_FRAME_MESSAGES>(&mut bytes)?;
    match bytes.len() {
        0 => Ok(messages),
        byte_count => Err(io::Error::other(format!("frame has {byte_count} trailing bytes"))),
    }
}

/// Decodes a Borsh list, refusing more than `LIMIT` items before it reads any.
pub fn decode_list<R: io::Read, T: BorshDeserialize, const LIMIT: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let item_count = u32::deserialize_reader(reader)? as usize;
    if item_count > LIMIT {
        return Err(io::Error::other(format!("list has {item_count} items; the limit is {LIMIT}")));
    }
    (0..item_count).map(|_| T::deserialize_reader(reader)).collect()
}

/// Returns how many of `messages`, at least one, fit in a frame.
pub(crate) fn count_frame_messages<M: BorshSerialize>(messages: &[M]) -> usize {
    if messages.len() == 1 {
        return 1;
    }
    let mut byte_count = size_of::<u32>();
    let fitting = messages.iter().take(MAX_FRAME_MESSAGES).take_while(|message| {
        byte_count += borsh::object_length(message).expect("counting bytes cannot fail");
        byte_count <= MAX_FRAME_BYTES
    });
    fitting.count().max(1)
}
