//! Notices a fragmented WebSocket message that exceeds the request limit.
//!
//! `soketto` 0.8 would discard the length of the whole message instead of that of its last frame, and
//! so wait for bytes that belong to later messages. It also forgets a partial message at a pong, so such
//! a pong becomes a ping. RFC 6455 allows the unsolicited pong that answers it.

use std::io;

use pawl_api::limits::MAX_REQUEST_BYTES;
use soketto::{
    Parsing,
    base::{Codec, OpCode},
};

/// The FIN bit and the opcode.
const PING_FIRST_BYTE: u8 = 0x89;
const PONG_FIRST_BYTE: u8 = 0x8a;

#[derive(Default)]
pub(super) struct FragmentLimit {
    /// The bytes of an incomplete frame header.
    header: Vec<u8>,
    remaining_payload_bytes: usize,
    message_bytes: usize,
    has_partial_message: bool,
}

impl FragmentLimit {
    /// Takes the next `bytes` of the connection. The error has the kind [`io::ErrorKind::FileTooLarge`].
    pub fn check_bytes(&mut self, mut bytes: &mut [u8]) -> io::Result<()> {
        loop {
            let skipped_count = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= skipped_count;
            bytes = &mut bytes[skipped_count..];
            let Some(byte) = bytes.split_off_first_mut() else { return Ok(()) };
            if self.header.is_empty() && self.has_partial_message && *byte == PONG_FIRST_BYTE {
                *byte = PING_FIRST_BYTE;
            }
            self.header.push(*byte);
            let result = Codec::new().decode_header(&self.header).map_err(io::Error::other)?;
            let Parsing::Done { value: header, .. } = result else { continue };
            self.header.clear();
            self.remaining_payload_bytes = header.payload_len();
            if !header.opcode().is_control() {
                self.has_partial_message = !header.is_fin();
            }
            match header.opcode() {
                OpCode::Text | OpCode::Binary => self.message_bytes = header.payload_len(),
                OpCode::Continue => {
                    self.message_bytes += header.payload_len();
                    if self.message_bytes > MAX_REQUEST_BYTES as usize {
                        return Err(io::ErrorKind::FileTooLarge.into());
                    }
                }
                _ => {}
            }
        }
    }
}
